/* MKL's float32 exp, bit for bit, by the method of `_tanh.c`.
 *
 * Here one value in six is in doubt, so this pays only where vectors can be compressed.
 */
#include <math.h>

#include "_tape.h"

#if defined(__x86_64__)
#include <immintrin.h>

enum { LANES = 16, STEPS = 32 };
#define EVERY _mm512_set1_ps
#define SHIFT_TO_STEPS (0x1.8p23f / STEPS)
#define LN2_HIGH ((float)M_LN2)
/* MKL's error beyond half a unit, and ours. */
#define DOUBT (0.085f * 0x1p-23f)
/* Beyond these a result is not a normal number, and it is zero. */
#define NORMAL_MAX 87.0f
#define ZERO_BELOW -105.0f

/* 2^(step / STEPS), as a sum of two floats. */
static float high[STEPS], low[STEPS];

__attribute__((constructor)) static void fill_tables(void) {
    for (int step = 0; step < STEPS; step++) {
        const double power = exp2((double)step / STEPS);
        high[step] = power, low[step] = power - high[step];
    }
}

int has_own_exp(void) { return __builtin_cpu_supports("avx512f") != 0; }

/* With x = r + n ln(2), where n is a whole number of steps, exp(x) = 2^n exp(r). */
__attribute__((target("avx512f,popcnt")))
void exp_as(Vml *reference, int count, const float *from, float *out) {
    _Alignas(64) float asked[TILE_ELEMENTS + LANES], answers[TILE_ELEMENTS + LANES];
    __mmask16 doubtful[TILE_ELEMENTS / LANES];
    const int whole = count - count % LANES;
    int found = 0;
    for (int i = 0; i < whole; i += LANES) {
        const __m512 x = _mm512_loadu_ps(from + i);
        const __mmask16 is_normal = _mm512_cmp_ps_mask(_mm512_abs_ps(x), EVERY(NORMAL_MAX), _CMP_LT_OQ);
        const __m512 shifted = _mm512_fmadd_ps(x, EVERY(M_LOG2E), EVERY(SHIFT_TO_STEPS));
        const __m512 n = shifted - SHIFT_TO_STEPS;
        const __m512 r = _mm512_fnmadd_ps(n, EVERY(M_LN2 - LN2_HIGH), _mm512_fnmadd_ps(n, EVERY(LN2_HIGH), x));
        const __m512 bend = _mm512_fmadd_ps(_mm512_fmadd_ps(r, EVERY(1 / 24.0), EVERY(1 / 6.0)), r, EVERY(0.5));
        const __m512i step = (__m512i)shifted;
        const __m512 most = _mm512_permutex2var_ps(_mm512_loadu_ps(high), step, _mm512_loadu_ps(high + LANES));
        const __m512 least = _mm512_permutex2var_ps(_mm512_loadu_ps(low), step, _mm512_loadu_ps(low + LANES));
        const __m512 rest = _mm512_fmadd_ps(most, _mm512_fmadd_ps(r * r, bend, r), least);
        const __m512 above = most + (rest + DOUBT), below = most + (rest - DOUBT);
        _mm512_storeu_ps(out + i, _mm512_maskz_scalef_ps(is_normal, above, n));
        const __mmask16 is_sure = _mm512_mask_cmp_ps_mask(is_normal, above, below, _CMP_EQ_OQ);
        const __mmask16 doubts = _mm512_mask_cmp_ps_mask(~is_sure, x, EVERY(ZERO_BELOW), _CMP_NLT_UQ);
        _mm512_storeu_ps(asked + found, _mm512_maskz_compress_ps(doubts, x));
        found += __builtin_popcount(doubtful[i / LANES] = doubts);
    }
    for (int i = whole; i < count; i++) asked[found++] = from[i];
    if (found) reference(found, asked, answers, VML_MODE);
    const float *answer = answers;
    for (int i = 0; i < whole; i += LANES) {
        const __mmask16 doubts = doubtful[i / LANES];
        _mm512_storeu_ps(out + i, _mm512_mask_expand_ps(_mm512_loadu_ps(out + i), doubts, _mm512_loadu_ps(answer)));
        answer += __builtin_popcount(doubts);
    }
    for (int i = whole; i < count; i++) out[i] = *answer++;
}
#else
int has_own_exp(void) { return 0; }
void exp_as(Vml *reference, int count, const float *from, float *out) { reference(count, from, out, VML_MODE); }
#endif
