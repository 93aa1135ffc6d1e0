/* Counts what one call of a kernel allocates, on its own threads and no others.
 *
 * Past the limit it refuses tensors and C++'s `new`, which throw. It never refuses `malloc`, since
 * MKL and oneDNN then crash or give other bits.
 */
#include <malloc.h>
#include <stdatomic.h>

enum { REFUSABLE_BYTES_MIN = 1 << 18 };

static __thread _Bool is_kernel_thread;
static _Atomic _Bool is_metering;
static int64_t limit_bytes;
static _Atomic int64_t used_bytes, peak_bytes, refused_bytes, object_bytes;
static void *(*real_new)(size_t);

static int is_counted(void) { return is_metering && is_kernel_thread; }

static void raise_to(_Atomic int64_t *most, int64_t bytes) {
    for (int64_t seen = *most; seen < bytes && !atomic_compare_exchange_weak(most, &seen, bytes);) {}
}

static void count(int64_t bytes) { raise_to(&peak_bytes, used_bytes += bytes); }

static int refuse(size_t bytes) {
    raise_to(&refused_bytes, bytes);
    raise_to(&peak_bytes, used_bytes + bytes);
    return 1;
}

static int is_refused(size_t bytes) {
    if (bytes < REFUSABLE_BYTES_MIN || bytes > INT64_MAX / 2) return 0;
    return used_bytes + (int64_t)bytes > limit_bytes && refuse(bytes);
}

static void *counted_malloc(size_t bytes) {
    void *start = malloc(bytes);
    if (is_counted()) count(malloc_usable_size(start));
    return start;
}

static int counted_memalign(void **start, size_t alignment, size_t bytes) {
    const int error = posix_memalign(start, alignment, bytes);
    if (!error && is_counted()) count(malloc_usable_size(*start));
    return error;
}

static void counted_free(void *start) {
    if (is_counted()) used_bytes -= malloc_usable_size(start);
    free(start);
}

static void *counted_new(size_t bytes) {
    if (!is_counted()) return real_new(bytes);
    /* One small object is refused when they alone pass the limit. The error needs some more. */
    const int is_swarm = object_bytes > limit_bytes && !refused_bytes && refuse(bytes + 1);
    void *start = real_new(is_swarm || is_refused(bytes) ? SIZE_MAX / 2 : bytes);
    object_bytes += malloc_usable_size(start);
    count(malloc_usable_size(start));
    return start;
}

/* Its callers, such as stable_sort, would silently take another way. */
static void *counted_nothrow_new(size_t bytes) {
    void *start = counted_malloc(bytes ? bytes : 1);
    if (is_counted()) object_bytes += malloc_usable_size(start);
    return start;
}

static void counted_delete(void *start) {
    if (is_counted()) object_bytes -= malloc_usable_size(start);
    counted_free(start);
}

/* The kernels' library calls these only while a call is metered. */
static struct { const char *name; void *function, **slot; } stand_ins[] = {
    {"malloc", counted_malloc}, {"posix_memalign", counted_memalign}, {"free", counted_free},
    {"_Znwm", counted_new}, {"_Znam", counted_new}, {"_ZnwmRKSt9nothrow_t", counted_nothrow_new},
    {"_ZdlPv", counted_delete}, {"_ZdlPvm", counted_delete}, {"_ZdaPv", counted_delete}, {0},
};

static void find_allocations(void *kernels) {
    real_new = dlsym(kernels, "_Znwm");
    for (int at = 0; real_new && stand_ins[at].name; at++)
        stand_ins[at].slot = import_slot(kernels, stand_ins[at].name);
}

static void mark_thread(void *unused) { is_kernel_thread = 1; }

static void switch_meter(_Bool is_on) {
    static void *originals[sizeof stand_ins / sizeof *stand_ins];
    if (is_on == is_metering) return;
    for (int at = 0; stand_ins[at].name; at++) {
        if (!stand_ins[at].slot) continue;
        if (is_on) originals[at] = *stand_ins[at].slot;
        *stand_ins[at].slot = is_on ? stand_ins[at].function : originals[at];
    }
    is_metering = is_on;
}
