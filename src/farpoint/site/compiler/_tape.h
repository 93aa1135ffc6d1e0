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

void tanh_as(Vml *reference, int count, const float *from, float *out);
int has_own_exp(void);
void exp_as(Vml *reference, int count, const float *from, float *out);

int has_own_product(void);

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
