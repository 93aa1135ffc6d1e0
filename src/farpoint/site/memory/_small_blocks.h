/* Pages that each hold blocks of one size. The caller holds a lock. */
#include <stddef.h>
#include <stdint.h>
#include <sys/mman.h>

enum { LINE_BYTES = 64, PAGE_BYTES = 1 << 12, GROWTH_BYTES = 1 << 21, SMALL_BYTES_MAX = 1024 };
#define UNBACKED (MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE)

/* Null if there is no room. */
char *take_small(size_t bytes);
int is_small(const void *pointer);
void give_back_small(void *pointer);
void trim_small(void);
