/* Preloaded into the mutation worker. PyTorch gets all tensor memory from posix_memalign; here
 * each block ends at an inaccessible page and its pages start after one. The slack around it and
 * the block itself start as `guard_junk`, and damaged slack aborts the process. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { PAGE = 4096, PAGES_MAX = 4096, SLOTS = 1 << 22 };

extern void __libc_free(void *);
extern void *__libc_memalign(size_t, size_t);

int guard_enabled;
unsigned char guard_junk = 0xA5;

struct block { char *start; size_t bytes; int pages; unsigned char junk; struct block *next; };

static char *arena;
static struct block *blocks; /* indexed by the number of a block's first page */
static struct block *unused[PAGES_MAX + 1];
static size_t pages_taken = 1;

static void *reserve(size_t bytes, int protection) {
    void *memory = mmap(0, bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) abort();
    return memory;
}

static char *first_page(struct block *block) { return arena + (block - blocks) * PAGE; }

int posix_memalign(void **result, size_t alignment, size_t bytes) {
    if (!guard_enabled || alignment > PAGE || !bytes) {
        *result = __libc_memalign(alignment, bytes);
        return *result ? 0 : ENOMEM;
    }
    if (bytes > (size_t)PAGES_MAX * PAGE) return ENOMEM;
    if (!arena) {
        arena = reserve((size_t)SLOTS * PAGE, PROT_NONE);
        blocks = reserve(SLOTS * sizeof *blocks, PROT_READ | PROT_WRITE);
    }
    int pages = (bytes + PAGE - 1) / PAGE;
    struct block *block = unused[pages];
    if (block) {
        unused[pages] = block->next;
    } else {
        if (pages_taken + pages + 8 > SLOTS) return ENOMEM;
        block = blocks + pages_taken;
        pages_taken += pages + 8;
        if (mprotect(first_page(block), (size_t)pages * PAGE, PROT_READ | PROT_WRITE)) return ENOMEM;
    }
    size_t all = (size_t)pages * PAGE;
    memset(first_page(block), guard_junk, all);
    char *start = first_page(block) + (all - bytes) / alignment * alignment;
    *block = (struct block){start, bytes, pages, guard_junk, 0};
    *result = start;
    return 0;
}

static int damaged(const char *from, const char *to, unsigned char junk) {
    return from < to && ((unsigned char)*from != junk || memcmp(from, from + 1, to - from - 1));
}

void free(void *pointer) {
    char *start = pointer;
    if (!arena || start < arena || start >= arena + (size_t)SLOTS * PAGE) {
        __libc_free(pointer);
        return;
    }
    struct block *block = blocks + (start - arena) / PAGE;
    char *end = first_page(block) + (size_t)block->pages * PAGE;
    if (block->start != start || damaged(first_page(block), start, block->junk) ||
        damaged(start + block->bytes, end, block->junk))
        abort();
    block->start = 0;
    block->next = unused[block->pages];
    unused[block->pages] = block;
}
