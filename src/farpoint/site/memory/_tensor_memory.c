/* Stands in for posix_memalign and free in PyTorch's CPU allocator.
 *
 * In glibc's heap any small object may split the hole that a tensor left, and the next tensor of
 * that size then needs new memory. So large blocks get a region of their own, as tiny ones do.
 */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>

#include "../_import_slot.h"
#include "_meter.h"
#include "_small_blocks.h"

/* Middling blocks are left to glibc, and so are larger ones, which it unmaps when they are freed. */
enum { BLOCK_BYTES_MIN = 1 << 18, BLOCK_BYTES_MAX = 1 << 28 };
enum { HEADER_BYTES = LINE_BYTES, SHARED_BYTES_MIN = 1 << 19 };
enum { STRETCH_BYTES = 1 << 16, LIVES = 2 };
#define REGION_BYTES ((size_t)1 << 38)
#define ROUNDED_UP(number, unit) (((uintptr_t)(number) + (unit) - 1) & -(uintptr_t)(unit))

typedef void Parallel(void (*)(void *), void *, unsigned, unsigned);
typedef struct { char *start; size_t bytes; } Block;

static _Bool zeroes, has_allocated, has_freed, is_in_use;
static pthread_t kernel_thread;
static Parallel *parallel;
static int (*thread_number)(void), (*thread_count)(void);

/* Blocks and holes fill the region up to `top`, and it is writable up to `end`. */
static char *region, *top, *end;
/* In order of address. No two touch, and none touches `top`. */
static Block holes[REGION_BYTES / BLOCK_BYTES_MIN];
static size_t hole_count;
/* For each stretch of the region, how many more calls of `age` its freed pages wait for. */
static uint8_t lives[REGION_BYTES / STRETCH_BYTES];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void remove_hole(size_t at) {
    memmove(holes + at, holes + at + 1, (--hole_count - at) * sizeof *holes);
}

static char *take(size_t bytes) {
    Block *best = 0;
    for (Block *hole = holes; hole < holes + hole_count; hole++)
        if (hole->bytes >= bytes && (!best || hole->bytes < best->bytes)) best = hole;
    char *start = best ? best->start : top;
    if (best) {
        *best = (Block){start + bytes, best->bytes - bytes};
        if (!best->bytes) remove_hole(best - holes);
        return start;
    }
    char *needed = (char *)ROUNDED_UP(top + bytes, GROWTH_BYTES);
    if (needed > end) {
        if (needed > region + REGION_BYTES || mprotect(end, needed - end, PROT_READ | PROT_WRITE))
            return 0;
        end = needed;
    }
    top += bytes;
    return start;
}

static void give_back(Block block) {
    const size_t first = (block.start - region) / STRETCH_BYTES;
    const size_t last = (block.start + block.bytes - 1 - region) / STRETCH_BYTES;
    memset(lives + first, LIVES, last - first + 1);
    size_t at = hole_count;
    while (at && holes[at - 1].start > block.start) at--;
    if (at < hole_count && holes[at].start == block.start + block.bytes) {
        block.bytes += holes[at].bytes;
        remove_hole(at);
    }
    if (at && holes[at - 1].start + holes[at - 1].bytes == block.start) {
        block = (Block){holes[at - 1].start, holes[at - 1].bytes + block.bytes};
        remove_hole(--at);
    }
    if (block.start + block.bytes == top) {
        top = block.start;
    } else {
        memmove(holes + at + 1, holes + at, (hole_count++ - at) * sizeof *holes);
        holes[at] = block;
    }
}

/* Kernels split their results evenly too, so each thread finds its share in its own cache. */
static void zero_share(void *argument) {
    const Block *block = argument;
    const size_t count = thread_count(), own = thread_number();
    const size_t from = block->bytes / count * own;
    memset(block->start + from, 0, own + 1 < count ? block->bytes / count : block->bytes - from);
}

static int is_in_region(const void *pointer) {
    return is_in_use && (uintptr_t)pointer - (uintptr_t)region < REGION_BYTES;
}

/* Tiny tensors are not metered. */
static int64_t metered_bytes(char *start) {
    if (is_small(start)) return 0;
    return is_in_region(start) ? ((Block *)(start - HEADER_BYTES))->bytes : malloc_usable_size(start);
}

static int allocate(void **result, size_t alignment, size_t bytes) {
    char *start = 0;
    if (!is_in_use) has_allocated = 1;
    if (is_counted() && is_refused(bytes)) return ENOMEM;
    const int is_ours = is_in_use && alignment <= LINE_BYTES;
    if (is_ours && bytes && bytes <= SMALL_BYTES_MAX) {
        pthread_mutex_lock(&lock);
        start = take_small(bytes);
        pthread_mutex_unlock(&lock);
    } else if (is_ours && bytes >= BLOCK_BYTES_MIN && bytes <= BLOCK_BYTES_MAX) {
        const size_t whole = ROUNDED_UP(HEADER_BYTES + bytes, PAGE_BYTES);
        pthread_mutex_lock(&lock);
        start = take(whole);
        pthread_mutex_unlock(&lock);
        if (start) {
            *(Block *)start = (Block){start, whole};
            start += HEADER_BYTES;
        }
    }
    if (!start) {
        const int error = posix_memalign((void **)&start, alignment, bytes);
        if (error) return error;
    }
    if (is_counted()) count(metered_bytes(start));
    if (zeroes) {
        if (bytes >= SHARED_BYTES_MIN && parallel && pthread_equal(pthread_self(), kernel_thread))
            parallel(zero_share, &(Block){start, bytes}, 0, 0);
        else
            memset(start, 0, bytes);
    }
    *result = start;
    return 0;
}

static void release(void *pointer) {
    if (!is_in_use) has_freed = 1;
    if (is_counted()) used_bytes -= metered_bytes(pointer);
    if (is_small(pointer)) {
        pthread_mutex_lock(&lock);
        give_back_small(pointer);
        pthread_mutex_unlock(&lock);
        return;
    }
    if (!is_in_region(pointer)) {
        free(pointer);
        return;
    }
    const Block block = *(Block *)((char *)pointer - HEADER_BYTES);
    if (block.start != (char *)pointer - HEADER_BYTES) abort();
    pthread_mutex_lock(&lock);
    give_back(block);
    pthread_mutex_unlock(&lock);
}

static PyObject *install(PyObject *module, PyObject *arguments) {
    unsigned long long c10, kernels;
    if (!PyArg_ParseTuple(arguments, "KK", &c10, &kernels)) return NULL;
    kernel_thread = pthread_self();
    thread_number = dlsym((void *)kernels, "omp_get_thread_num");
    thread_count = dlsym((void *)kernels, "omp_get_num_threads");
    parallel = thread_number && thread_count ? dlsym((void *)kernels, "GOMP_parallel") : 0;
    find_allocations((void *)kernels);
    void **allocating = import_slot((void *)c10, "posix_memalign");
    void **freeing = import_slot((void *)c10, "free");
    if (allocating && freeing && sysconf(_SC_PAGESIZE) == PAGE_BYTES) {
        *allocating = allocate;
        *freeing = release;
    }
    Py_RETURN_NONE;
}

static PyObject *begin(PyObject *module, PyObject *unused) {
    if (!is_in_use && has_allocated && has_freed) {
        void *reserved = mmap(0, REGION_BYTES + GROWTH_BYTES, PROT_NONE, UNBACKED, -1, 0);
        region = top = end = (char *)ROUNDED_UP(reserved, GROWTH_BYTES);
        is_in_use = reserved != MAP_FAILED;
    }
    return PyLong_FromVoidPtr(is_in_use ? &zeroes : 0);
}

static PyObject *trim(PyObject *module, PyObject *unused) {
    pthread_mutex_lock(&lock);
    for (Block *hole = holes; hole < holes + hole_count; hole++)
        madvise(hole->start, hole->bytes, MADV_DONTNEED);
    trim_small();
    char *kept = (char *)ROUNDED_UP(top, GROWTH_BYTES);
    if (end > top) madvise(top, end - top, MADV_DONTNEED);
    if (end > kept && !mprotect(kept, end - kept, PROT_NONE)) end = kept;
    pthread_mutex_unlock(&lock);
    Py_RETURN_NONE;
}

static void age_between(char *start, char *stop) {
    const size_t first = ROUNDED_UP(start - region, STRETCH_BYTES) / STRETCH_BYTES;
    const size_t after = (stop - region) / STRETCH_BYTES;
    for (size_t at = first, dead = 0; at <= after; at++) {
        if (at < after && lives[at] && !--lives[at]) {
            dead++;
        } else if (dead) {
            madvise(region + (at - dead) * STRETCH_BYTES, dead * STRETCH_BYTES, MADV_DONTNEED);
            dead = 0;
        }
    }
}

static PyObject *age(PyObject *module, PyObject *unused) {
    pthread_mutex_lock(&lock);
    for (Block *hole = holes; hole < holes + hole_count; hole++)
        age_between(hole->start, hole->start + hole->bytes);
    age_between(top, end);
    pthread_mutex_unlock(&lock);
    Py_RETURN_NONE;
}

static PyObject *trim_tiny(PyObject *module, PyObject *unused) {
    pthread_mutex_lock(&lock);
    trim_small();
    pthread_mutex_unlock(&lock);
    Py_RETURN_NONE;
}

static PyObject *start_meter(PyObject *module, PyObject *limit) {
    limit_bytes = PyLong_AsLongLong(limit);
    if (PyErr_Occurred()) return NULL;
    used_bytes = peak_bytes = refused_bytes = object_bytes = 0;
    parallel ? parallel(mark_thread, 0, 0, 0) : mark_thread(0);
    switch_meter(1);
    Py_RETURN_NONE;
}

static PyObject *stop_meter(PyObject *module, PyObject *unused) {
    switch_meter(0);
    return Py_BuildValue("LL", (long long)peak_bytes, (long long)refused_bytes);
}

static PyMethodDef methods[] = {
    {"start_meter", start_meter, METH_O, "Limits this thread and its OpenMP team to so many bytes."},
    {"stop_meter", stop_meter, METH_NOARGS, "Gives the peak, and the largest refused allocation."},
    {"install", install, METH_VARARGS, "Takes the handles of libc10 and libtorch_cpu."},
    {"begin", begin, METH_NOARGS, "The address of `zeroes`, or 0 if no tensor came and went here."},
    {"trim", trim, METH_NOARGS, "Gives the pages that no block uses back to the system."},
    {"trim_tiny", trim_tiny, METH_NOARGS, "The same, for tiny tensors' pages alone."},
    {"age", age, METH_NOARGS, "Gives back the large blocks' pages unused since the last call."},
    {0},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_tensor_memory", NULL, 0, methods};

PyMODINIT_FUNC PyInit__tensor_memory(void) { return PyModule_Create(&definition); }
