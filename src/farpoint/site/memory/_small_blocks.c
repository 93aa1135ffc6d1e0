/* Memory for tiny tensors.
 *
 * glibc aligns a block by cutting a longer one, and other objects then fill the scraps. So objects
 * that were made together lie far apart, and freeing them misses the cache at every turn.
 */
#include "_small_blocks.h"

#include <stdlib.h>
#include <string.h>

enum { PAGES = 1 << 20, LINES_MAX = SMALL_BYTES_MAX / LINE_BYTES, GROWTH_PAGES = GROWTH_BYTES / PAGE_BYTES };

/* A bit is set for the first line of each block in use. A blank page has no `lines`. */
typedef struct { uint64_t used; uint32_t next; uint8_t lines, room; } Page;

static char *region;
/* The first page is never used, so that 0 can end a list. */
static Page pages[PAGES];
static uint32_t top = 1, writable;
/* By a block's lines, the pages that have room. The blank ones come first. */
static uint32_t lists[LINES_MAX + 1];
static uint64_t starts[LINES_MAX + 1];

static void enlist(uint32_t number) {
    pages[number].next = lists[pages[number].lines];
    lists[pages[number].lines] = number;
}

static uint32_t blank_page(void) {
    const uint32_t number = lists[0];
    if (number) {
        lists[0] = pages[number].next;
        return number;
    }
    if (!region) {
        void *reserved = mmap(0, (size_t)PAGES * PAGE_BYTES, PROT_NONE, UNBACKED, -1, 0);
        if (reserved == MAP_FAILED) return 0;
        region = reserved;
    }
    /* A readable page follows every block, as in glibc's heap. */
    if (top + 1 >= writable) {
        char *end = region + (size_t)writable * PAGE_BYTES;
        if (writable == PAGES || mprotect(end, GROWTH_BYTES, PROT_READ | PROT_WRITE)) return 0;
        writable += GROWTH_PAGES;
    }
    return top++;
}

char *take_small(size_t bytes) {
    const int lines = (bytes + LINE_BYTES - 1) / LINE_BYTES;
    if (!lists[lines]) {
        const uint32_t number = blank_page();
        if (!number) return 0;
        const int count = PAGE_BYTES / LINE_BYTES / lines;
        if (!starts[lines])
            for (int block = 0; block < count; block++) starts[lines] |= 1ULL << block * lines;
        pages[number] = (Page){.lines = lines, .room = count};
        enlist(number);
    }
    const uint32_t number = lists[lines];
    Page *page = pages + number;
    const int line = __builtin_ctzll(starts[lines] & ~page->used);
    page->used |= 1ULL << line;
    if (!--page->room) lists[lines] = page->next;
    return region + (size_t)number * PAGE_BYTES + line * LINE_BYTES;
}

int is_small(const void *pointer) {
    return region && (uintptr_t)pointer - (uintptr_t)region < (size_t)PAGES * PAGE_BYTES;
}

void give_back_small(void *pointer) {
    const size_t offset = (char *)pointer - region;
    Page *page = pages + offset / PAGE_BYTES;
    const uint64_t bit = 1ULL << offset % PAGE_BYTES / LINE_BYTES;
    if (!(page->used & bit)) abort();
    page->used ^= bit;
    if (!page->room++) enlist(page - pages);
}

/* Lists the pages anew, so that the lowest are filled first. */
void trim_small(void) {
    memset(lists, 0, sizeof lists);
    for (uint32_t number = top - 1, end = top, is_dirty = 0; end > 1; number--) {
        Page *page = pages + number;
        if (number && !page->used) {
            is_dirty |= page->lines;
            page->lines = 0;
        } else {
            char *start = region + (size_t)(number + 1) * PAGE_BYTES;
            if (is_dirty) madvise(start, (size_t)(end - number - 1) * PAGE_BYTES, MADV_DONTNEED);
            end = number, is_dirty = 0;
        }
        if (number && page->room) enlist(number);
    }
}
