/* What the tape's files share. Build them with -ffp-contract=off. */
#include <stdint.h>

#if !defined(__x86_64__) || !defined(__GLIBC__)
#define VECTORISED
#elif __GNUC__ >= 12
#define VECTORISED __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define VECTORISED __attribute__((target_clones("avx512f", "fma", "default")))
#endif

#define LEAST(a, b) ((a) < (b) ? (a) : (b))

enum { TILE_ELEMENTS = 2048 };

/* MKL's VML_HA | VML_FTZDAZ_OFF | VML_ERRMODE_IGNORE, as PyTorch passes them. */
#define VML_MODE 0x140102LL
typedef void Vml(int, const void *, void *, long long);

/* PyTorch's OpenMP pool. */
typedef struct {
    void (*parallel)(void (*)(void *), void *, unsigned, unsigned);
    int (*thread_number)(void), (*team_size)(void);
    unsigned threads;
} Pool;

/* Steps are in elements. One of a matrix's two is 1, and the result is contiguous. */
typedef struct { int64_t batch, row, column; } Steps;
typedef struct { int64_t batches, rows, columns, inner, run; Steps a, b; } Product;

void tanh_as(Vml *reference, int count, const float *from, float *out);
int has_own_exp(void);
void exp_as(Vml *reference, int count, const float *from, float *out);

int has_own_product(void);
/* Returns whether a result is NaN. `bias` is one row, or null. */
int multiply(const Product *shape, float *c, const float *a, const float *b, const float *bias,
             const Pool *pool);

/* Windows that lie side by side, with no padding. */
typedef struct { int64_t planes, depth, height, width, kernel_depth, kernel_height, kernel_width; } Window;
void max_pool(const Window *window, float *most, int64_t *where, const float *from, const Pool *pool);

/* The gradient's records lie `step` elements apart, as they do behind a skip connection. */
typedef struct { int64_t count, length, step; } Records;
/* For a single weight. Returns whether a result may be NaN. */
int prelu_backward(const Records *records, float *for_input, float *for_weight,
                   const float *gradient, const float *input, const float *weight, const Pool *pool);

/* The inner loop of one of PyTorch's elementwise kernels. `loans.py` has the same fields. */
enum { LOAN_OPERANDS = 3, LOAN_ARGUMENTS = 6 };
typedef void Loop(intptr_t context, char **data, const int64_t *strides, int64_t count, int64_t rows);
typedef struct {
    Loop *loop; /* Null except while it is lent. */
    /* An argument's source is its place in an instruction, or -1 for a constant in `data`. */
    int64_t grain, arguments, sources[LOAN_ARGUMENTS], strides[2 * LOAN_ARGUMENTS];
    char *data[LOAN_ARGUMENTS];
    intptr_t context;
    int64_t share; /* How many elements PyTorch gives to a thread, if it was asked. */
    char *operands[LOAN_OPERANDS];
} Loan;
