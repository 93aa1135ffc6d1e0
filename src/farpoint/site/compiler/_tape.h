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
