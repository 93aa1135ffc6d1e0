/* A float32 matrix product that adds in the order of MKL's code for AMD, on vectors twice as wide.
 *
 * Each element is a running sum of runs along the inner axis, and each run is a chain of fused
 * multiply-adds that starts from zero. Tiles and threads change nothing in that order.
 */
#include <stdatomic.h>
#include <string.h>

#include "_tape.h"

/* Steps are in elements. One of a matrix's two is 1, and the result is contiguous. */
typedef struct { int64_t batch, row, column; } Steps;
typedef struct { int64_t batches, rows, columns, inner, run, adds; Steps a, b; } Product;

#if defined(__x86_64__)
#include <immintrin.h>

#define WIDE __attribute__((target("avx512f")))
#define PARTS(whole, part) (((whole) + (part) - 1) / (part))

enum { LANES = 16, TILE_ROWS = 8, TILE_COLUMNS = 2 * LANES, RUN_MAX = 192, BAND_ROWS = 512 };
/* Operands with longer steps are copied first, since their rows would compete for cache sets. */
enum { STEP_MAX = 256, PARALLEL_MULTIPLICATIONS_MIN = 1 << 20 };

int has_own_product(void) { return __builtin_cpu_is("amd") && __builtin_cpu_supports("avx512f"); }

static inline __mmask16 first_lanes(int64_t count) {
    return count >= LANES ? 0xFFFF : count > 0 ? (1 << count) - 1 : 0;
}

/* Copies `count` rows of up to 16 elements into as many columns of a panel. */
WIDE static inline void transpose(float *to, const float *from, int64_t step, int count, int length) {
    const __m512i low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    const __m512i high = _mm512_add_epi32(low, _mm512_set1_epi32(LANES / 2));
    __m512 rows[LANES], mixed[LANES];
#pragma GCC unroll 16
    for (int i = 0; i < LANES; i++)
        rows[i] = _mm512_maskz_loadu_ps(first_lanes(length), from + LEAST(i, count - 1) * step);
#pragma GCC unroll 4
    for (int round = 0; round < 4; round++) {
#pragma GCC unroll 8
        for (int i = 0; i < LANES / 2; i++) {
            mixed[2 * i] = _mm512_permutex2var_ps(rows[i], low, rows[i + LANES / 2]);
            mixed[2 * i + 1] = _mm512_permutex2var_ps(rows[i], high, rows[i + LANES / 2]);
        }
#pragma GCC unroll 16
        for (int i = 0; i < LANES; i++) rows[i] = mixed[i];
    }
#pragma GCC unroll 16
    for (int i = 0; i < LANES; i++) _mm512_store_ps(to + i * TILE_COLUMNS, rows[i]);
}

/* Lanes past the last column repeat real ones, or are zero, and are never stored. */
WIDE static void fill_panel(float *panel, const float *b, Steps steps, int run, int columns) {
    for (int first = 0; first < TILE_COLUMNS; first += LANES) {
        const int from = first < columns ? first : 0;
        if (steps.column == 1)
            for (int k = 0; k < run; k++)
                _mm512_store_ps(panel + k * TILE_COLUMNS + first,
                                _mm512_maskz_loadu_ps(first_lanes(columns - from), b + k * steps.row + from));
        else
            for (int k = 0; k < run; k += LANES)
                transpose(panel + k * TILE_COLUMNS + first, b + from * steps.column + k, steps.column,
                          LEAST(LANES, columns - from), run - k);
    }
}

typedef struct {
    float *c;
    const float *earlier; /* What the run's sums are added to. */
    int64_t c_step, earlier_step;
    int rows, columns, run;
} Tile;

WIDE static inline int multiply_tile(Tile tile, const float *a, Steps steps, const float *panel,
                                     int64_t panel_step) {
    __m512 sums[TILE_ROWS][2];
    const float *rows[TILE_ROWS];
#pragma GCC unroll 8
    for (int i = 0; i < TILE_ROWS; i++) {
        sums[i][0] = sums[i][1] = _mm512_setzero_ps();
        rows[i] = a + LEAST(i, tile.rows - 1) * steps.row;
        __builtin_prefetch(tile.c + i * tile.c_step, 1);
        __builtin_prefetch(tile.c + i * tile.c_step + LANES, 1);
    }
    for (int64_t k = 0, at = 0; k < tile.run; k++, at += steps.column, panel += panel_step) {
        const __m512 left = _mm512_loadu_ps(panel), right = _mm512_loadu_ps(panel + LANES);
#pragma GCC unroll 8
        for (int i = 0; i < TILE_ROWS; i++) {
            const __m512 factor = _mm512_set1_ps(rows[i][at]);
            sums[i][0] = _mm512_fmadd_ps(factor, left, sums[i][0]);
            sums[i][1] = _mm512_fmadd_ps(factor, right, sums[i][1]);
        }
    }
    int nan = 0;
#pragma GCC unroll 16
    for (int at = 0; at < 2 * TILE_ROWS; at++) {
        const int i = at / 2, first = at % 2 * LANES;
        if (i >= tile.rows) break;
        const __mmask16 lanes = first_lanes(tile.columns - first);
        const __m512 earlier = _mm512_maskz_loadu_ps(lanes, tile.earlier + i * tile.earlier_step + first);
        const __m512 total = _mm512_add_ps(earlier, sums[i][at % 2]);
        _mm512_mask_storeu_ps(tile.c + i * tile.c_step + first, lanes, total);
        nan |= _mm512_mask_cmp_ps_mask(lanes, total, total, _CMP_UNORD_Q);
    }
    return nan;
}

typedef struct {
    const Product *shape;
    float *c;
    const float *a, *b, *bias;
    int64_t band_rows, bands, strip_columns, strips;
    atomic_llong claims;
    atomic_int nan;
} Work;

/* One run of a band of `a`, in `copy` if its steps are long. */
static const float *place_band(float *copy, const float *a, Steps *steps, int rows, int run) {
    if (steps->row <= STEP_MAX && steps->column <= STEP_MAX) return a;
    const int by_rows = steps->column == 1, lines = by_rows ? rows : run, length = by_rows ? run : rows;
    int64_t *step = by_rows ? &steps->row : &steps->column;
    const int padded = (PARTS(length, LANES) | 1) * LANES;
    for (int line = 0; line < lines; line++)
        memcpy(copy + line * padded, a + line * *step, length * sizeof(float));
    *step = padded;
    return copy;
}

/* The part of one batch's result where a band of rows crosses a strip of columns. */
WIDE static int multiply_part(const Work *work, int64_t batch, int64_t top, int64_t left) {
    _Alignas(64) float panel[RUN_MAX * TILE_COLUMNS], copy[(BAND_ROWS + 2 * LANES) * (RUN_MAX + 2 * LANES)];
    static const float zeros[TILE_COLUMNS];
    const Product *shape = work->shape;
    const int rows = LEAST(work->band_rows, shape->rows - top);
    const int64_t right = LEAST(left + work->strip_columns, shape->columns), width = shape->columns;
    int nan = 0;
    for (int64_t k = 0; k < shape->inner; k += shape->run) {
        const int run = LEAST(shape->run, shape->inner - k);
        Steps steps = shape->a;
        const float *a = work->a + batch * steps.batch + top * steps.row + k * steps.column;
        a = place_band(copy, a, &steps, rows, run);
        for (int64_t column = left; column < right; column += TILE_COLUMNS) {
            const int columns = LEAST(TILE_COLUMNS, right - column);
            const float *b = work->b + batch * shape->b.batch + k * shape->b.row + column * shape->b.column;
            const int is_ready = shape->b.column == 1 && columns == TILE_COLUMNS && shape->b.row <= 2 * columns;
            if (!is_ready) fill_panel(panel, b, shape->b, run, columns);
            for (int row = 0; row < rows; row += TILE_ROWS) {
                float *c = work->c + (batch * shape->rows + top + row) * width + column;
                const int adds = k || shape->adds;
                const float *earlier = adds ? c : work->bias ? work->bias + column : zeros;
                const Tile tile = {c, earlier, width, adds ? width : 0, LEAST(TILE_ROWS, rows - row), columns, run};
                nan |= multiply_tile(tile, a + row * steps.row, steps, is_ready ? b : panel,
                                     is_ready ? shape->b.row : TILE_COLUMNS);
            }
        }
    }
    return nan;
}

static void multiply_parts(void *argument) {
    Work *work = argument;
    for (int64_t claim; (claim = work->claims++) < work->shape->batches * work->bands * work->strips;) {
        const int64_t strip = claim % work->strips, band = claim / work->strips % work->bands;
        const int64_t batch = claim / work->strips / work->bands;
        if (multiply_part(work, batch, band * work->band_rows, strip * work->strip_columns))
            work->nan = 1;
    }
}

/* Returns whether a result is NaN. `bias` is one row, or null. */
int multiply(const Product *shape, float *c, const float *a, const float *b, const float *bias,
             const Pool *pool) {
    const int64_t size = shape->batches * shape->rows * shape->columns * shape->inner;
    const int threads = size < PARALLEL_MULTIPLICATIONS_MIN ? 1 : pool->threads;
    Work work = {shape, c, a, b, bias, LEAST(shape->rows, BAND_ROWS), 1, shape->columns, 1};
    if (shape->run > RUN_MAX) __builtin_trap();
    if (threads == 1 && shape->batches == 1 && shape->rows <= BAND_ROWS)
        return multiply_part(&work, 0, 0, 0);
    /* Halving the longer side keeps down what each part must copy. */
    for (;;) {
        work.bands = PARTS(shape->rows, work.band_rows);
        work.strips = PARTS(shape->columns, work.strip_columns);
        if (shape->batches * work.bands * work.strips >= threads) break;
        if (work.strip_columns > TILE_COLUMNS && work.strip_columns >= work.band_rows)
            work.strip_columns = PARTS(work.strip_columns, 2 * TILE_COLUMNS) * TILE_COLUMNS;
        else if (work.band_rows > TILE_ROWS)
            work.band_rows = PARTS(work.band_rows, 2 * TILE_ROWS) * TILE_ROWS;
        else
            break;
    }
    if (threads > 1) pool->parallel(multiply_parts, &work, threads, 0);
    else multiply_parts(&work);
    return work.nan;
}

#else
int has_own_product(void) { return 0; }
#endif
