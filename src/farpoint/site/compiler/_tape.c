/* Runs a tape of instructions over raw memory, with no PyTorch header and no allocation.
 *
 * Nothing here is trusted to match PyTorch: proof.py compares each use with the real kernel.
 * An instruction may also decline, and then Python runs the real kernel in its place. That is how
 * errors are raised, and how a NaN gets its payload, which depends on the order that PyTorch's
 * compiler happened to give to the operands. Build with -ffp-contract=off.
 */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <math.h>
#include <stdatomic.h>
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GLIBC__)
#define VECTORISED __attribute__((target_clones("avx512f", "fma", "default")))
#else
#define VECTORISED
#endif

enum { TILE_ELEMENTS = 2048, PARALLEL_ELEMENTS_MIN = 32768 };
enum { SUM_COLUMNS = 32, SUM_RUN = 16, SUM_LEVELS = 4, NLL_LEVELS = 8 };

/* Beyond this a number may have been rounded twice, or be one that PyTorch refuses. */
#define SCALAR_MAX 0x1p53f
/* MKL's VML_HA | VML_FTZDAZ_OFF | VML_ERRMODE_IGNORE, as PyTorch passes them. */
#define VML_MODE 0x140102LL

/* a, b and c are elements of the operands, and s is a scalar. */
#define FORMULAS(X)                                                          \
    X(add, fmaf(b, s, a))                                                    \
    X(sub, fmaf(b, -s, a))                                                   \
    X(rsub, fmaf(a, -s, b))                                                  \
    X(mul, a * b)                                                            \
    X(div, a / b)                                                            \
    X(neg, -a)                                                               \
    X(abs, fabsf(a))                                                         \
    X(relu, a < 0 ? 0 : a)                                                   \
    X(threshold_backward, b <= s ? 0 : a)                                    \
    X(tanh_backward, a * fmaf(-b, b, 1))                                     \
    X(sigmoid_backward, a * (1 - b) * b)                                     \
    X(lerp, fmaf(fabsf(s) < 0.5f ? s : s - 1, b - a, fabsf(s) < 0.5f ? a : b)) \
    X(addcmul, fmaf(s * b, c, a))                                            \
    X(addcdiv, a + s * b / c)

#define AS_OPCODE(name, formula) OP_##name,
enum { FORMULAS(AS_OPCODE) OP_vml, OP_copy, OP_gather, OP_sum_rows, OP_nll, OP_nll_backward, OP_gemm };
#define AS_NAME(name, formula) #name " "
static const char OPCODE_NAMES[] = FORMULAS(AS_NAME) "vml copy gather sum_rows nll nll_backward gemm";

typedef struct {
    int64_t opcode;
    struct { int64_t base, offset; } places[5]; /* The destination comes first. */
    union {
        struct { int64_t elements, b_is_scalar, routine, chain_length; } map;
        struct { int64_t rows, row_bytes, to_step, from_step; } copy;
        struct { int64_t rows, row_bytes, source_rows; } gather;
        struct { int64_t rows, columns; } matrix;
        struct { int64_t routine, m, n, k, lda, ldb, transpose_a, transpose_b, beta; } gemm;
    };
} Instruction;

typedef void Vml(int, const float *, float *, long long);
typedef void Gemm(const char *, const char *, const int *, const int *, const int *, const float *,
                  const float *, const int *, const float *, const int *, const float *, float *,
                  const int *);
typedef void Parallel(void (*)(void *), void *, unsigned, unsigned);

typedef struct {
    char *const *bases;
    int32_t *progress; /* For each tile of a chain, how many of its instructions are done. */
    Parallel *parallel;
    int (*thread_number)(void);
    unsigned threads;
    int keeps_nan;
} Machine;

static inline void *place(const Machine *machine, const Instruction *in, int index) {
    return machine->bases[in->places[index].base] + in->places[index].offset;
}

#define LOOP(formula, b_value)                                               \
    _Pragma("GCC ivdep") for (int i = 0; i < count; i++) {                   \
        const float a = as[i], b = b_value, c = cs[i], result = formula;     \
        (void)b, (void)c;                                                    \
        out[i] = result;                                                     \
        nan |= -(result != result);                                          \
    }
#define AS_CASE(name, formula)                                               \
    case OP_##name:                                                          \
        if (in->map.b_is_scalar) LOOP(formula, b0) else LOOP(formula, bs[i]) \
        break;

/* Returns whether a result is NaN. */
VECTORISED static int map(const Instruction *in, int count, float *out, const float *as,
                          const float *bs, const float *cs, float s) {
    const float b0 = *bs;
    int nan = 0;
    switch (in->opcode) {
        FORMULAS(AS_CASE)
    case OP_vml:
        ((Vml *)in->map.routine)(count, as, out, VML_MODE);
        for (int i = 0; i < count; i++) nan |= -(out[i] != out[i]);
    }
    return nan;
}

/* A tile that declines leaves the operands as they were. */
static int map_tile(const Machine *machine, const Instruction *in, int64_t first, int count) {
    _Alignas(64) float aside[TILE_ELEMENTS];
    float *out = (float *)place(machine, in, 0) + first;
    const float *a = (float *)place(machine, in, 1) + first;
    const float *b = (float *)place(machine, in, 2) + (in->map.b_is_scalar ? 0 : first);
    const float *c = (float *)place(machine, in, 3) + first;
    const float s = *(float *)place(machine, in, 4);
    if (!(fabsf(s) < SCALAR_MAX) || (in->map.b_is_scalar && !(fabsf(*b) < SCALAR_MAX))) return 0;
    /* There PyTorch's vector loop and its tail give zeros of opposite signs. */
    if (in->opcode == OP_lerp && s == 1) return 0;
    const int in_place = out == a || out == b || out == c;
    if (map(in, count, in_place ? aside : out, a, b, c, s) && !machine->keeps_nan) return 0;
    if (in_place) memcpy(out, aside, count * sizeof(float));
    return 1;
}

typedef struct { _Alignas(64) atomic_llong count; } Claims;

typedef struct {
    const Machine *machine;
    const Instruction *first;
    int64_t tiles;
    Claims *claims; /* For each thread's share, how many of its tiles are taken. */
    atomic_int declined;
} Chain;

/* Takes one tile through the whole chain while it is in the first-level cache. */
static void chain_tile(Chain *chain, int64_t tile) {
    const int64_t first = tile * TILE_ELEMENTS, left = chain->first->map.elements - first;
    const int count = left < TILE_ELEMENTS ? left : TILE_ELEMENTS;
    const int32_t length = chain->first->map.chain_length;
    int32_t done = 0;
    while (done < length && map_tile(chain->machine, chain->first + done, first, count)) done++;
    chain->machine->progress[tile] = done;
    if (done < length) chain->declined = 1;
}

/* A thread starts with the share that PyTorch would give it, which its cache may still hold, and
 * then helps the others. */
static void chain_worker(void *argument) {
    Chain *chain = argument;
    const int threads = chain->machine->threads, own = chain->machine->thread_number();
    const int64_t share = (chain->tiles + threads - 1) / threads;
    for (int turn = 0; turn < threads; turn++) {
        const int owner = (own + turn) % threads;
        for (int64_t claim; (claim = chain->claims[owner].count++) < share;)
            if (owner * share + claim < chain->tiles) chain_tile(chain, owner * share + claim);
    }
}

static int run_chain(const Machine *machine, const Instruction *in) {
    Chain chain = {machine, in, (in->map.elements + TILE_ELEMENTS - 1) / TILE_ELEMENTS};
    if (machine->threads > 1 && in->map.elements > PARALLEL_ELEMENTS_MIN) {
        Claims claims[machine->threads];
        chain.claims = memset(claims, 0, sizeof claims);
        machine->parallel(chain_worker, &chain, machine->threads, 0);
    } else {
        for (int64_t tile = 0; tile < chain.tiles; tile++) chain_tile(&chain, tile);
    }
    return !chain.declined;
}

static int copy(const Instruction *in, char *to, const char *from) {
    for (int64_t row = 0; row < in->copy.rows; row++)
        memcpy(to + row * in->copy.to_step, from + row * in->copy.from_step, in->copy.row_bytes);
    return 1;
}

static int gather(const Instruction *in, char *to, const char *from, const int64_t *indices) {
    const int64_t bytes = in->gather.row_bytes;
    for (int64_t row = 0; row < in->gather.rows; row++) {
        const int64_t index = indices[row];
        if (index < 0 || index >= in->gather.source_rows) return 0;
        memcpy(to + row * bytes, from + index * bytes, bytes);
    }
    return 1;
}

/* PyTorch's cascade: each run of 16 rows is added up first, then each 16 of those runs. */
VECTORISED static int sum_rows(const Instruction *in, float *out, const float *from, int keeps_nan) {
    const int64_t rows = in->matrix.rows, columns = in->matrix.columns;
    int nan = 0;
    for (int64_t first = 0; first < columns; first += SUM_COLUMNS) {
        const int count = columns - first < SUM_COLUMNS ? columns - first : SUM_COLUMNS;
        float levels[SUM_LEVELS][SUM_COLUMNS] = {{0}};
        for (int64_t row = 0; row < rows; row++) {
            for (int i = 0; i < count; i++) levels[0][i] += from[row * columns + first + i];
            int64_t done = row + 1;
            for (int level = 1; level < SUM_LEVELS && done % SUM_RUN == 0; level++) {
                for (int i = 0; i < SUM_COLUMNS; i++) {
                    levels[level][i] += levels[level - 1][i];
                    levels[level - 1][i] = 0;
                }
                done /= SUM_RUN;
            }
        }
        for (int i = 0; i < count; i++) {
            const float total = levels[0][i] + levels[1][i] + levels[2][i] + levels[3][i];
            out[first + i] = total;
            nan |= -(total != total);
        }
    }
    return keeps_nan || !nan;
}

/* The mean, with no class weights. This cascade carries after a run's first row, not its last. */
static int nll(const Instruction *in, float *out, const float *from, const int64_t *targets,
               int keeps_nan) {
    const int64_t rows = in->matrix.rows, columns = in->matrix.columns;
    float levels[NLL_LEVELS] = {0}, total = 0;
    for (int64_t row = 0; row < rows; row++) {
        if (targets[row] < 0 || targets[row] >= columns) return 0;
        levels[0] -= from[row * columns + targets[row]];
        int64_t done = row;
        for (int level = 1; level < NLL_LEVELS && done % SUM_RUN == 0; level++) {
            levels[level] += levels[level - 1];
            levels[level - 1] = 0;
            done /= SUM_RUN;
        }
    }
    for (int level = 0; level < NLL_LEVELS; level++) total += levels[level];
    *out = total / rows;
    return keeps_nan || total == total;
}

static int nll_backward(const Instruction *in, float *out, const float *gradient,
                        const int64_t *targets, const float *total_weight, int keeps_nan) {
    const int64_t rows = in->matrix.rows, columns = in->matrix.columns;
    const float share = -(*gradient / *total_weight);
    memset(out, 0, rows * columns * sizeof(float));
    for (int64_t row = 0; row < rows; row++) {
        if (targets[row] < 0 || targets[row] >= columns) return 0;
        out[row * columns + targets[row]] = share;
    }
    return keeps_nan || share == share;
}

static int gemm(const Instruction *in, float *c, const float *a, const float *b) {
    const int m = in->gemm.m, n = in->gemm.n, k = in->gemm.k, lda = in->gemm.lda, ldb = in->gemm.ldb;
    const float alpha = 1, beta = in->gemm.beta;
    ((Gemm *)in->gemm.routine)(in->gemm.transpose_a ? "t" : "n", in->gemm.transpose_b ? "t" : "n",
                               &m, &n, &k, &alpha, a, &lda, b, &ldb, &beta, c, &m);
    return 1;
}

static int execute(const Machine *machine, const Instruction *in) {
    if (in->opcode <= OP_vml) return run_chain(machine, in);
    void *to = place(machine, in, 0), *a = place(machine, in, 1), *b = place(machine, in, 2);
    switch (in->opcode) {
    case OP_copy: return copy(in, to, a);
    case OP_gather: return gather(in, to, a, b);
    case OP_sum_rows: return sum_rows(in, to, a, machine->keeps_nan);
    case OP_nll: return nll(in, to, a, b, machine->keeps_nan);
    case OP_nll_backward:
        return nll_backward(in, to, a, b, place(machine, in, 3), machine->keeps_nan);
    default: return gemm(in, to, a, b);
    }
}

static PyObject *run(PyObject *module, PyObject *arguments) {
    const char *code;
    Py_ssize_t code_bytes, at;
    unsigned long long bases, progress, parallel, thread_number;
    Machine machine;
    if (!PyArg_ParseTuple(arguments, "y#nKKKKIp", &code, &code_bytes, &at, &bases, &progress,
                          &parallel, &thread_number, &machine.threads, &machine.keeps_nan))
        return NULL;
    machine.bases = (char **)bases;
    machine.progress = (int32_t *)progress;
    machine.parallel = (Parallel *)parallel;
    machine.thread_number = (int (*)(void))thread_number;
    const Instruction *tape = (const Instruction *)code;
    const Py_ssize_t end = code_bytes / sizeof(Instruction);
    Py_BEGIN_ALLOW_THREADS
    while (at < end && execute(&machine, tape + at))
        at += tape[at].opcode <= OP_vml ? tape[at].map.chain_length : 1;
    Py_END_ALLOW_THREADS
    return PyLong_FromSsize_t(at < end ? at : -1);
}

static PyMethodDef methods[] = {
    {"run", run, METH_VARARGS, "Gives the position of the instruction that declined, or -1."},
    {0},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_tape", NULL, 0, methods};

PyMODINIT_FUNC PyInit__tape(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddStringConstant(module, "OPCODE_NAMES", OPCODE_NAMES) ||
                   PyModule_AddIntConstant(module, "INSTRUCTION_BYTES", sizeof(Instruction)) ||
                   PyModule_AddIntConstant(module, "TILE_ELEMENTS", TILE_ELEMENTS)))
        Py_CLEAR(module);
    return module;
}
