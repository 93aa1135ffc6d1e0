/* Runs a tape of instructions over raw memory, with no PyTorch header and no allocation.
 *
 * Nothing here is trusted to match PyTorch: proof.py compares each use with the real kernel.
 * An instruction may also decline, and then Python runs the real kernel in its place. That is how
 * errors are raised, and how a NaN gets its payload, which depends on the order that PyTorch's
 * compiler happened to give to the operands.
 */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdatomic.h>
#include <string.h>
#include <tgmath.h>

#include "_tape.h"

enum { PARALLEL_ELEMENTS_MIN = 32768, HELPED_LENGTH_MIN = 8, STREAMS_MAX = 6 };
enum { SUM_COLUMNS = 32, SUM_RUN = 16, SUM_LEVELS = 4, NLL_LEVELS = 8 };

/* Beyond this a number may have been rounded twice, or be one that PyTorch refuses. */
#define SCALAR_MAX 0x1p53

/* a, b and c are elements of the operands, and s is a scalar. */
#define FORMULAS(X)                                                          \
    X(fill, s)                                                               \
    X(add, fma(b, s, a))                                                     \
    X(sub, fma(b, -s, a))                                                    \
    X(rsub, fma(a, -s, b))                                                   \
    X(mul, a * b)                                                            \
    X(div, a / b)                                                            \
    X(neg, -a)                                                               \
    X(abs, fabs(a))                                                          \
    X(relu, a < 0 ? 0 : a)                                                   \
    X(threshold_backward, b <= s ? 0 : a)                                    \
    X(leaky, a > 0 ? a : a * b)                                              \
    X(leaky_backward, b > 0 ? a : a * s)                                     \
    X(tanh_backward, a * fma(-b, b, (Real)1))                                \
    X(sigmoid_backward, a * (1 - b) * b)                                     \
    X(lerp, fma(fabs(s) < 0.5f ? s : s - 1, b - a, fabs(s) < 0.5f ? a : b))  \
    X(addcmul, fma(s * b, c, a))                                             \
    X(addcdiv, a + s * b / c)                                                \
    X(sgn, (a > 0 ? 1 : 0) - (a < 0 ? 1 : 0))                                \
    X(mse_backward, s * (a - c) * b)                                         \
    X(spread, b)                                                             \
    X(pow, s == 1 ? a : s == 2 ? a * a : a * a * a)                          \
    X(sigmoid, 1 / (1 + c)) /* From here on, c is exp(-b). */                \
    X(silu, a / (1 + c))                                                     \
    X(silu_backward, a * (1 / (1 + c)) * fma(b, 1 - 1 / (1 + c), (Real)1))
#define OTHERS(X) X(exp,) X(tanh,) X(sqrt,) X(vml,) X(sum_tile,)             \
    X(call,) X(gather,) X(sum_rows,) X(nll,) X(nll_backward,)                \
    X(log_softmax,) X(log_softmax_backward,) X(gemm,)

#define AS_OPCODE(name, formula) OP_##name,
enum { FORMULAS(AS_OPCODE) OTHERS(AS_OPCODE) };
#define AS_NAME(name, formula) #name " "
static const char OPCODE_NAMES[] = FORMULAS(AS_NAME) OTHERS(AS_NAME);

/* What a map's b is. These match `Form` in tape.py. */
enum { FULL, SPREAD, ELEMENT, NUMBER, ROUNDED_NUMBER };
/* What a called routine's result means. These match `Returns` in tape.py. */
enum { NOTHING, STATUS, HAS_NAN };

typedef struct { int64_t base, offset; } Place;
typedef struct {
    int64_t opcode;
    Place places[5]; /* The destination comes first. */
    union {
        /* Element i of a spread b lies i / run % period * step elements from its start.
         * A chain's tiles start anew after each `share` of elements. */
        struct { int64_t elements, form, item_bytes, routine, run, period, step, share, chain_length; } map;
        struct { Place further[5]; int64_t routine, returns; } call;
        struct { int64_t rows, row_bytes, source_rows; } gather;
        struct { int64_t rows, columns, exp, log; } matrix;
        struct { int64_t routine, m, n, k, lda, ldb, transpose_a, transpose_b, beta; } gemm;
    };
} Instruction;

typedef void Gemm(const char *, const char *, const int *, const int *, const int *, const float *,
                  const float *, const int *, const float *, const int *, const float *, float *,
                  const int *);

typedef struct {
    char *const *bases;
    int32_t *progress; /* For each tile of a chain, how many of its instructions are done. */
    Pool pool;
    int keeps_nan;
} Machine;

static inline void *place(const Machine *machine, const Instruction *in, int index) {
    return machine->bases[in->places[index].base] + in->places[index].offset;
}

static inline float from_bfloat16(uint16_t stored) {
    const uint32_t bits = (uint32_t)stored << 16;
    float number;
    memcpy(&number, &bits, sizeof number);
    return number;
}

/* To the nearest, with ties to even. What becomes of a NaN is of no account: its step declines. */
static inline uint16_t to_bfloat16(float number) {
    uint32_t bits;
    memcpy(&bits, &number, sizeof bits);
    return (bits + 0x7FFF + (bits >> 16 & 1)) >> 16;
}

/* MKL takes a slow path for each zero, and an optimizer's state often has many. */
VECTORISED static void sqrt_as(Vml *reference, int count, const float *from, float *out) {
    _Alignas(64) float others[TILE_ELEMENTS];
    int32_t has_zero = 0;
    for (int i = 0; i < count; i++) has_zero |= -(from[i] == 0);
    if (has_zero) for (int i = 0; i < count; i++) others[i] = from[i] == 0 ? 1 : from[i];
    reference(count, has_zero ? others : from, out, VML_MODE);
    if (has_zero) for (int i = 0; i < count; i++) out[i] = from[i] == 0 ? from[i] : out[i];
}

#define COMPUTE(result, index, formula, b_value)                             \
    {                                                                        \
        const int i = index;                                                 \
        const Real a = LOAD(as[i]), b = b_value, c = LOAD(cs[i]);            \
        (void)a, (void)b, (void)c;                                           \
        result = formula;                                                    \
    }
/* Both halves at once, since one comparison finds a NaN in either. They may share an element. */
#define LOOP(formula, b_value)                                               \
    _Pragma("GCC ivdep") for (int j = 0; j < (count + 1) / 2; j++) {         \
        Real one, other;                                                     \
        COMPUTE(one, j, formula, b_value)                                    \
        COMPUTE(other, j + count / 2, formula, b_value)                      \
        out[j] = STORE(one), out[j + count / 2] = STORE(other);              \
        nan |= -(Flag)isunordered(one, other);                               \
    }
#define AS_CASE(name, formula)                                               \
    case OP_##name:                                                          \
        if (in->map.form >= ELEMENT) LOOP(formula, b0) else LOOP(formula, LOAD(bs[i])) \
        break;
/* Its function returns whether a result is NaN. */
#define DEFINE_MAP(name, Stored, Computed, Integer)                          \
    VECTORISED static int name(const Instruction *in, int64_t first, int count, Stored *out, \
                               const Stored *as, const Stored *bs, const Stored *cs, Computed s) { \
        typedef Computed Real;                                               \
        typedef Integer Flag;                                                \
        _Alignas(64) Stored spread[TILE_ELEMENTS];                           \
        Real b0 = in->map.form >= NUMBER ? *(const double *)bs : in->map.form == ELEMENT ? LOAD(*bs) : 0; \
        if (in->map.form == ROUNDED_NUMBER) b0 = LOAD(STORE(b0));            \
        if (in->map.form == SPREAD) {                                        \
            const int64_t run = in->map.run, period = in->map.period, step = in->map.step; \
            int64_t at = first / run % period, left = run - first % run, length; \
            for (Stored *to = spread; to < spread + count; to += length, left = run) { \
                const Stored *from = bs + at * step, value = *from;          \
                if (run == 1) left = period - at;                            \
                length = left < spread + count - to ? left : spread + count - to; \
                if (run > 1) for (int64_t j = 0; j < length; j++) to[j] = value; \
                else if (step == 1) memcpy(to, from, length * sizeof *to);   \
                else for (int64_t j = 0; j < length; j++) to[j] = from[j * step]; \
                at = run > 1 && at + 1 < period ? at + 1 : 0;                \
            }                                                                \
            bs = spread;                                                     \
        }                                                                    \
        Flag nan = 0;                                                        \
        switch (in->opcode) {                                                \
            FORMULAS(AS_CASE)                                                \
        default:                                                             \
            if (in->opcode == OP_vml) ((Vml *)in->map.routine)(count, as, out, VML_MODE); \
            else (in->opcode == OP_exp ? exp_as : in->opcode == OP_tanh ? tanh_as : sqrt_as)( \
                (Vml *)in->map.routine, count, (const float *)as, (float *)out); \
            for (int i = 0; i < count; i++) nan |= -(Flag)(out[i] != out[i]); \
        }                                                                    \
        return nan != 0;                                                     \
    }

#define LOAD(value) (value)
#define STORE(value) (value)
DEFINE_MAP(map_float32, float, float, int32_t)
DEFINE_MAP(map_float64, double, double, int64_t)
#undef LOAD
#undef STORE
#define LOAD from_bfloat16
#define STORE to_bfloat16
DEFINE_MAP(map_bfloat16, uint16_t, float, int32_t)

/* A step that declines must leave its operands as they were, so a result that would replace one is
 * written aside. It stays there until another goes aside, or its home gets a new value. */
typedef struct {
    _Alignas(64) double buffers[2][TILE_ELEMENTS];
    void *home;
    size_t bytes;
    int current;
} Aside;

static void go_home(Aside *aside) {
    if (aside->home) memcpy(aside->home, aside->buffers[aside->current], aside->bytes);
}

static inline void *whereabouts(Aside *aside, const void *home) {
    return home == aside->home ? aside->buffers[aside->current] : (void *)home;
}

/* After a step has written its result, aside or at its home. */
static inline void settle(Aside *aside, void *home, size_t bytes, int went_aside) {
    if (went_aside) {
        go_home(aside);
        aside->home = home, aside->bytes = bytes, aside->current = !aside->current;
    } else if (home == aside->home) {
        aside->home = 0;
    }
}

#if defined(__x86_64__)
#define FOR(extension) __attribute__((target(extension)))
#else
#define FOR(extension)
#endif
/* Applies one of SLEEF's routines. The values must be followed by room for a vector. */
#define DEFINE_APPLY(lanes, extension)                                       \
    FOR(extension) static void apply##lanes(int64_t routine, float *values, int count) { \
        typedef float Vector __attribute__((vector_size(4 * lanes), aligned(4), may_alias)); \
        memset(values + count, 0, sizeof(Vector));                           \
        for (Vector *at = (Vector *)values; (float *)at < values + count; at++) \
            *at = ((Vector(*)(Vector))routine)(*at);                         \
    }
DEFINE_APPLY(8, "avx2")
DEFINE_APPLY(16, "avx512f")

/* PyTorch's loop takes `period` elements at a turn, by SLEEF, and the rest by the C library. */
VECTORISED static float *exp_of_minus(const Instruction *in, int count, const float *from, float *out) {
    const int tail = count - count % in->map.period;
    for (int i = 0; i < tail; i++) out[i] = -from[i];
    (in->map.step == 16 ? apply16 : apply8)(in->map.routine, out, tail);
    for (int i = tail; i < count; i++) out[i] = expf(-from[i]);
    return out;
}

/* The result must not overlap an operand. Returns 0 if it declines. */
static inline int map(const Instruction *in, int64_t first, int count, void *to, const void *a,
                      const void *b, const void *c, double s, int keeps_nan) {
    _Alignas(64) float powers[TILE_ELEMENTS + 16];
    if (!(fabs(s) < SCALAR_MAX)) return 0;
    if (in->map.form >= NUMBER && !(fabs(*(const double *)b) < SCALAR_MAX)) return 0;
    /* There PyTorch's vector loop and its tail give zeros of opposite signs. */
    if (in->opcode == OP_lerp && (float)s == 1) return 0;
    if (in->opcode == OP_leaky_backward && s < 0) return 0; /* PyTorch may refuse it. */
    if (in->opcode == OP_pow && s != 1 && s != 2 && s != 3) return 0;
    if (OP_sigmoid <= in->opcode && in->opcode <= OP_silu_backward) c = exp_of_minus(in, count, b, powers);
    const int nan = in->map.item_bytes == 4   ? map_float32(in, first, count, to, a, b, c, s)
                    : in->map.item_bytes == 8 ? map_float64(in, first, count, to, a, b, c, s)
                                              : map_bfloat16(in, first, count, to, a, b, c, s);
    return keeps_nan || !nan;
}

static int map_tile(const Machine *machine, const Instruction *in, int64_t first, int count,
                    Aside *aside) {
    const int64_t size = in->map.item_bytes, skipped = first * size;
    void *out = (char *)place(machine, in, 0) + skipped;
    const void *a = (char *)place(machine, in, 1) + skipped;
    const void *b = (char *)place(machine, in, 2) + (in->map.form == FULL ? skipped : 0);
    const void *c = (char *)place(machine, in, 3) + skipped;
    a = whereabouts(aside, a), b = whereabouts(aside, b), c = whereabouts(aside, c);
    const int goes_aside = out == a || out == b || out == c;
    void *to = goes_aside ? aside->buffers[!aside->current] : out;
    if (!map(in, first, count, to, a, b, c, *(double *)place(machine, in, 4), machine->keeps_nan)) return 0;
    settle(aside, out, count * size, goes_aside);
    return 1;
}

typedef struct { _Alignas(64) atomic_llong count; } Claims;

typedef struct {
    const Machine *machine;
    const Instruction *first;
    int64_t tiles, share, tiles_a_share;
    Claims *claims; /* For each thread's share, how many of its tiles are taken. */
    atomic_int declined;
    int streams;
    const char *starts[STREAMS_MAX]; /* Of the tensors whose next tiles are fetched ahead. */
} Chain;

/* Takes one tile through the whole chain while it is in the first-level cache. */
static void chain_tile(Chain *chain, int64_t tile) {
    const int64_t part = tile < chain->tiles_a_share ? 0 : tile / chain->tiles_a_share;
    const int64_t first = part * chain->share + (tile - part * chain->tiles_a_share) * TILE_ELEMENTS;
    const int64_t end = LEAST((part + 1) * chain->share, chain->first->map.elements);
    const int count = LEAST(end - first, TILE_ELEMENTS);
    const int32_t length = chain->first->map.chain_length;
    int32_t done = 0;
    Aside aside;
    aside.home = 0, aside.current = 0;
    const int64_t size = chain->first->map.item_bytes, ahead = LEAST(end - first - count, TILE_ELEMENTS) * size;
    for (; done < length; done++) {
        for (int stream = 0; stream < chain->streams; stream++)
            for (int at = ahead / 64 * done / length; at < ahead / 64 * (done + 1) / length; at++)
                __builtin_prefetch(chain->starts[stream] + (first + count) * size + at * 64, 0, 2);
        if (!map_tile(chain->machine, chain->first + done, first, count, &aside)) break;
    }
    go_home(&aside);
    chain->machine->progress[tile] = done;
    if (done < length) chain->declined = 1;
}

/* A thread starts with the share that PyTorch would give it, which its cache may still hold, and
 * then helps the others. For a short chain, fetching their tiles would cost more than it saves. */
static void chain_worker(void *argument) {
    Chain *chain = argument;
    const int threads = chain->machine->pool.threads, own = chain->machine->pool.thread_number();
    const int64_t share = (chain->tiles + threads - 1) / threads;
    if (chain->first->map.chain_length < HELPED_LENGTH_MIN && chain->machine->pool.team_size() == threads) {
        for (int64_t tile = own * share; tile < LEAST((own + 1) * share, chain->tiles); tile++)
            chain_tile(chain, tile);
        return;
    }
    for (int turn = 0; turn < threads; turn++) {
        const int owner = (own + turn) % threads;
        for (int64_t claim; (claim = chain->claims[owner].count++) < share;)
            if (owner * share + claim < chain->tiles) chain_tile(chain, owner * share + claim);
    }
}

static inline int64_t tiles_in(int64_t elements) { return (elements + TILE_ELEMENTS - 1) / TILE_ELEMENTS; }

static int run_chain(const Machine *machine, const Instruction *in) {
    const int64_t elements = in->map.elements, share = in->map.share ? in->map.share : elements;
    Chain chain = {machine, in, tiles_in(share), share, tiles_in(share)};
    if (share < elements) chain.tiles = elements / share * chain.tiles + tiles_in(elements % share);
    /* Steps on a cached tile leave the memory idle, so the next tile is fetched meanwhile. */
    for (int at = 0; in->map.chain_length > 1 && chain.tiles > 8 && at < 3 * LEAST(in->map.chain_length, 16); at++) {
        if (at % 3 == 2 && in[at / 3].map.form != FULL) continue;
        const char *start = place(machine, in + at / 3, at % 3);
        int stream = 0;
        while (stream < chain.streams && chain.starts[stream] != start) stream++;
        if (stream == chain.streams && stream < STREAMS_MAX) chain.starts[chain.streams++] = start;
    }
    if (machine->pool.threads > 1 && in->map.elements > PARALLEL_ELEMENTS_MIN) {
        Claims claims[machine->pool.threads];
        chain.claims = memset(claims, 0, sizeof claims);
        machine->pool.parallel(chain_worker, &chain, machine->pool.threads, 0);
    } else {
        for (int64_t tile = 0; tile < chain.tiles; tile++) chain_tile(&chain, tile);
    }
    return !chain.declined;
}

/* A tile's part of a run's sum. PyTorch takes the run as rows, adds them as `sum_rows` does, and
 * then adds up the last row's four vectors of eight, after the elements that fill no vector. */
VECTORISED static void sum_tile(const Instruction *in, int64_t first, int count, float *sums,
                                const float *from, float (*levels)[SUM_COLUMNS]) {
    const int64_t before = first % in->map.run;
    const float *end = from + count;
    if (!before) memset(levels, 0, SUM_LEVELS * sizeof *levels);
    for (int64_t done = before / (SUM_RUN * SUM_COLUMNS) + 1; end - from >= SUM_RUN * SUM_COLUMNS; done++) {
        for (int i = 0; i < SUM_COLUMNS; i++) {
            float sum = 0;
            for (int row = 0; row < SUM_RUN; row++) sum += from[row * SUM_COLUMNS + i];
            levels[1][i] += sum;
        }
        from += SUM_RUN * SUM_COLUMNS;
        for (int level = 2, period = SUM_RUN; level < SUM_LEVELS && done % period == 0; level++, period *= SUM_RUN)
            for (int i = 0; i < SUM_COLUMNS; i++) levels[level][i] += levels[level - 1][i], levels[level - 1][i] = 0;
    }
    if (before + count < in->map.run && first + count < in->map.elements) return;
    float *row = levels[0], total = 0;
    for (; end - from >= SUM_COLUMNS; from += SUM_COLUMNS)
        for (int i = 0; i < SUM_COLUMNS; i++) row[i] += from[i];
    for (int i = 0; i < SUM_COLUMNS; i++) row[i] = row[i] + levels[1][i] + levels[2][i] + levels[3][i];
    for (; end - from >= 8; from += 8)
        for (int i = 0; i < 8; i++) row[i] += from[i];
    while (from < end) total += *from++;
    for (int i = 0; i < 8; i++) total += row[i] + row[i + 8] + row[i + 16] + row[i + 24];
    sums[first / in->map.run] = total;
}

/* `tile_loop.py` explains it. Base 0 has `thread_bytes` of buffers for each share. */
typedef struct {
    const Instruction *code, *end;
    char *const *bases;
    int64_t elements, share, thread_bytes;
    Pool pool;
    atomic_int declined;
} TileLoop;

static void loop_share(TileLoop *loop, int64_t part) {
    char *buffers = loop->bases[0] + part * loop->thread_bytes;
    const int64_t end = LEAST((part + 1) * loop->share, loop->elements);
    for (int64_t first = part * loop->share; first < end && !loop->declined; first += TILE_ELEMENTS) {
        const int count = LEAST(end - first, TILE_ELEMENTS);
        for (const Instruction *in = loop->code; in < loop->end; in++) {
            const int64_t skipped = first * in->map.item_bytes;
#define AT(index, moved) (void *)(in->places[index].offset + (in->places[index].base ? loop->bases[in->places[index].base] + (moved) : buffers))
            if (in->opcode == OP_sum_tile) sum_tile(in, first, count, AT(0, 0), AT(1, skipped), AT(2, 0));
            else if (!map(in, first, count, AT(0, skipped), AT(1, skipped), AT(2, in->map.form == FULL ? skipped : 0),
                          AT(3, skipped), *(double *)AT(4, 0), 0)) loop->declined = 1;
        }
    }
}

static void loop_worker(void *argument) {
    TileLoop *loop = argument;
    for (int part = loop->pool.thread_number(); part < (int)loop->pool.threads; part += loop->pool.team_size())
        loop_share(loop, part);
}

int loop_tiles(TileLoop *loop) {
    if (loop->share < loop->elements) loop->pool.parallel(loop_worker, loop, loop->pool.threads, 0);
    else loop_share(loop, 0);
    return !loop->declined;
}

typedef int Routine(void *, void *, void *, void *, void *, void *, void *, void *, void *, void *);

/* Any function of up to ten addresses or integers. An integer is a place whose base is null. */
static int call(const Machine *machine, const Instruction *in) {
#define FURTHER(index) machine->bases[in->call.further[index].base] + in->call.further[index].offset
    const int result = ((Routine *)in->call.routine)(
        place(machine, in, 0), place(machine, in, 1), place(machine, in, 2), place(machine, in, 3),
        place(machine, in, 4), FURTHER(0), FURTHER(1), FURTHER(2), FURTHER(3), FURTHER(4));
    return !result || in->call.returns == NOTHING || (in->call.returns == HAS_NAN && machine->keeps_nan);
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

/* This and the next take one tile's worth of elements at most. */
static int log_softmax(const Instruction *in, float *out, const float *from, int keeps_nan) {
    const int rows = in->matrix.rows, columns = in->matrix.columns;
    float powers[TILE_ELEMENTS + 8], sums[TILE_ELEMENTS + 8];
    for (int first = 0; first < rows * columns; first += columns) {
        float most = from[first];
        for (int i = first + 1; i < first + columns; i++) most = from[i] > most ? from[i] : most;
        for (int i = first; i < first + columns; i++) powers[i] = out[i] = from[i] - most;
    }
    apply8(in->matrix.exp, powers, rows * columns);
    for (int row = 0; row < rows; row++) {
        sums[row] = 0;
        for (int i = 0; i < columns; i++) sums[row] += powers[row * columns + i];
    }
    apply8(in->matrix.log, sums, rows);
    int nan = 0;
    for (int row = 0; row < rows; row++)
        for (int i = row * columns; i < (row + 1) * columns; i++) nan |= isnan(out[i] -= sums[row]);
    return keeps_nan || !nan;
}

VECTORISED static int log_softmax_backward(const Instruction *in, float *out, const float *gradient,
                                           const float *output, int keeps_nan) {
    const int columns = in->matrix.columns, count = in->matrix.rows * columns;
    float powers[TILE_ELEMENTS + 8];
    apply8(in->matrix.exp, memcpy(powers, output, count * sizeof(float)), count);
    int nan = 0;
    for (int first = 0; first < count; first += columns) {
        float sum = gradient[first];
        for (int i = first + 1; i < first + columns; i++) sum += gradient[i];
        for (int i = first; i < first + columns; i++)
            nan |= isnan(out[i] = fma(-powers[i], sum, gradient[i]));
    }
    return keeps_nan || !nan;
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
    case OP_call: return call(machine, in);
    case OP_gather: return gather(in, to, a, b);
    case OP_sum_rows: return sum_rows(in, to, a, machine->keeps_nan);
    case OP_nll: return nll(in, to, a, b, machine->keeps_nan);
    case OP_nll_backward:
        return nll_backward(in, to, a, b, place(machine, in, 3), machine->keeps_nan);
    case OP_log_softmax: return log_softmax(in, to, a, machine->keeps_nan);
    case OP_log_softmax_backward: return log_softmax_backward(in, to, a, b, machine->keeps_nan);
    default: return gemm(in, to, a, b);
    }
}

static PyObject *run(PyObject *module, PyObject *arguments) {
    const char *code;
    Py_ssize_t code_bytes, at;
    unsigned long long bases, progress, parallel, thread_number, team_size;
    Machine machine;
    if (!PyArg_ParseTuple(arguments, "y#nKKKKKIp", &code, &code_bytes, &at, &bases, &progress,
                          &parallel, &thread_number, &team_size, &machine.pool.threads, &machine.keeps_nan))
        return NULL;
    machine.bases = (char **)bases;
    machine.progress = (int32_t *)progress;
    machine.pool.parallel = (void *)parallel;
    machine.pool.thread_number = (void *)thread_number;
    machine.pool.team_size = (void *)team_size;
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
                   PyModule_AddIntConstant(module, "HAS_OWN_EXP", has_own_exp()) ||
                   PyModule_AddIntConstant(module, "HAS_OWN_PRODUCT", has_own_product()) ||
                   PyModule_AddIntConstant(module, "TILE_ELEMENTS", TILE_ELEMENTS)))
        Py_CLEAR(module);
    return module;
}
