/* Preloaded into a process that tries calls which may leave their buffers. It is not a module.
 *
 * PyTorch gets all tensor and scratch memory from posix_memalign. Here each block ends at an
 * inaccessible page and its pages start after one. The block and the slack around it start as
 * `guard_junk`, and damaged slack aborts the process.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { GAP_PAGES = 64, REUSED_PAGES_MAX = 64 };
#define RESERVED_BYTES ((size_t)1 << 38)
#define UNBACKED (MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE)

extern void __libc_free(void *);
extern void *__libc_memalign(size_t, size_t);

int guard_enabled;
unsigned char guard_junk = 0xA5;
size_t guard_bytes_max = RESERVED_BYTES;

/* Alone in a page, with a gap on each side. The block's pages follow the second gap. */
struct block { char *start; size_t bytes, pages; unsigned char junk; struct block *next; };

static char *reserved;
static size_t page, bytes_taken;
static struct block *unused[REUSED_PAGES_MAX + 1];
static atomic_flag lock = ATOMIC_FLAG_INIT;

static char *first_page(struct block *block) { return (char *)block + (1 + GAP_PAGES) * page; }

static struct block *take(size_t pages) {
    if (pages <= REUSED_PAGES_MAX && unused[pages]) {
        struct block *block = unused[pages];
        unused[pages] = block->next;
        return block;
    }
    const size_t bytes = (1 + pages + 2 * GAP_PAGES) * page;
    struct block *block = (struct block *)(reserved + bytes_taken);
    if (bytes > RESERVED_BYTES - bytes_taken || mprotect(block, page, PROT_READ | PROT_WRITE) ||
        mprotect(first_page(block), pages * page, PROT_READ | PROT_WRITE))
        return 0;
    bytes_taken += bytes;
    return block;
}

__attribute__((constructor)) static void reserve(void) {
    page = sysconf(_SC_PAGESIZE);
    reserved = mmap(0, RESERVED_BYTES, PROT_NONE, UNBACKED, -1, 0);
    if (reserved == MAP_FAILED) _exit(1);
}

int posix_memalign(void **result, size_t alignment, size_t bytes) {
    if (!guard_enabled || alignment > page || !bytes) {
        *result = __libc_memalign(alignment, bytes);
        return *result ? 0 : ENOMEM;
    }
    if (bytes > guard_bytes_max) return ENOMEM;
    const size_t pages = (bytes + page - 1) / page, all = pages * page;
    while (atomic_flag_test_and_set(&lock)) {}
    struct block *block = take(pages);
    atomic_flag_clear(&lock);
    if (!block) return ENOMEM;
    memset(first_page(block), guard_junk, all);
    *result = first_page(block) + (all - bytes) / alignment * alignment;
    *block = (struct block){*result, bytes, pages, guard_junk, 0};
    return 0;
}

static int damaged(const char *from, const char *to, unsigned char junk) {
    return from < to && ((unsigned char)*from != junk || memcmp(from, from + 1, to - from - 1));
}

void free(void *pointer) {
    char *start = pointer;
    if (!reserved || start < reserved || start >= reserved + RESERVED_BYTES) {
        __libc_free(pointer);
        return;
    }
    char *first = start - (uintptr_t)start % page;
    struct block *block = (struct block *)(first - (1 + GAP_PAGES) * page);
    char *end = first + block->pages * page;
    if (block->start != start || damaged(first, start, block->junk) ||
        damaged(start + block->bytes, end, block->junk))
        abort();
    block->start = 0;
    if (block->pages > REUSED_PAGES_MAX) {
        mmap(block, end - (char *)block, PROT_NONE, UNBACKED | MAP_FIXED, -1, 0);
        return;
    }
    while (atomic_flag_test_and_set(&lock)) {}
    block->next = unused[block->pages];
    unused[block->pages] = block;
    atomic_flag_clear(&lock);
}
