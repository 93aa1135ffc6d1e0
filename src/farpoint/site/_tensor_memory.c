/* Stands in for posix_memalign in PyTorch's CPU allocator. Blocks are still glibc's, to `free`. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <dlfcn.h>
#include <link.h>
#include <pthread.h>
#include <sys/mman.h>

enum { REUSED_BYTES_MIN = 1 << 16, SHARED_BYTES_MIN = 1 << 19, HUGE_PAGE_BYTES = 1 << 21 };

typedef void Parallel(void (*)(void *), void *, unsigned, unsigned);
typedef struct { char *start; size_t bytes; } Block;

static _Bool zeroes, was_called;
static size_t mapped_bytes_min;
static pthread_t kernel_thread;
static Parallel *parallel;
static int (*thread_number)(void), (*thread_count)(void);

/* Kernels split their results evenly too, so each thread finds its share in its own cache. */
static void zero_share(void *argument) {
    const Block *block = argument;
    const size_t count = thread_count(), own = thread_number();
    const size_t from = block->bytes / count * own;
    memset(block->start + from, 0, own + 1 < count ? block->bytes / count : block->bytes - from);
}

static int allocate(void **result, size_t alignment, size_t bytes) {
    if (!was_called) was_called = 1;
    /* posix_memalign looks for room to spare, so it passes over the hole that a tensor of this
     * very size has left. malloc finds that hole, which is aligned already. */
    char *start = bytes >= REUSED_BYTES_MIN && bytes < mapped_bytes_min ? malloc(bytes) : 0;
    if (!start || (uintptr_t)start % alignment) {
        free(start);
        const int error = posix_memalign((void **)&start, alignment, bytes);
        if (error) return error;
    }
    if (bytes >= mapped_bytes_min) {
        const size_t skipped = -(uintptr_t)start % HUGE_PAGE_BYTES;
        madvise(start + skipped, (bytes - skipped) & -(size_t)HUGE_PAGE_BYTES, MADV_HUGEPAGE);
    }
    if (zeroes) {
        if (bytes >= SHARED_BYTES_MIN && parallel && pthread_equal(pthread_self(), kernel_thread))
            parallel(zero_share, &(Block){start, bytes}, 0, 0);
        else
            memset(start, 0, bytes);
    }
    *result = start;
    return 0;
}

/* The entry through which a library calls an imported function. */
static void **import_slot(void *library, const char *name) {
    struct link_map *map;
    if (dlinfo(library, RTLD_DI_LINKMAP, &map)) return 0;
    uintptr_t tags[DT_NUM] = {0};
    for (const ElfW(Dyn) *entry = map->l_ld; entry->d_tag != DT_NULL; entry++)
        if (entry->d_tag > 0 && entry->d_tag < DT_NUM) tags[entry->d_tag] = entry->d_un.d_val;
    /* Some loaders leave these relative, and some libraries seal their entries. */
    if (tags[DT_PLTREL] != DT_RELA || tags[DT_JMPREL] < map->l_addr || tags[DT_FLAGS] & DF_BIND_NOW)
        return 0;
    const Elf64_Rela *imports = (void *)tags[DT_JMPREL];
    const Elf64_Sym *symbols = (void *)tags[DT_SYMTAB];
    for (size_t i = 0; i < tags[DT_PLTRELSZ] / sizeof *imports; i++)
        if (!strcmp((char *)tags[DT_STRTAB] + symbols[ELF64_R_SYM(imports[i].r_info)].st_name, name))
            return (void **)(map->l_addr + imports[i].r_offset);
    return 0;
}

static PyObject *install(PyObject *module, PyObject *arguments) {
    unsigned long long c10, kernels;
    if (!PyArg_ParseTuple(arguments, "KKn", &c10, &kernels, &mapped_bytes_min)) return NULL;
    kernel_thread = pthread_self();
    thread_number = dlsym((void *)kernels, "omp_get_thread_num");
    thread_count = dlsym((void *)kernels, "omp_get_num_threads");
    parallel = thread_number && thread_count ? dlsym((void *)kernels, "GOMP_parallel") : 0;
    void **slot = import_slot((void *)c10, "posix_memalign");
    if (slot) *slot = allocate;
    return Py_BuildValue("KK", (uintptr_t)&zeroes, (uintptr_t)&was_called);
}

static PyMethodDef methods[] = {
    {"install", install, METH_VARARGS, "Gives the addresses of `zeroes` and `was_called`."},
    {0},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_tensor_memory", NULL, 0, methods};

PyMODINIT_FUNC PyInit__tensor_memory(void) { return PyModule_Create(&definition); }
