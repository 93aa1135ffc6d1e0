/* MKL's float32 tanh, bit for bit, where MKL itself falls back to slow code.
 *
 * That code errs by barely more than half a unit. So its result is the correctly rounded one, except
 * where the true value lies very near the middle of two floats. Those few are left to MKL.
 */
#include <math.h>
#include <string.h>

#include "_tape.h"

/* A double has 29 bits below a float's last. The doubtful ones lie this near their middle. */
enum { MIDDLE = 1 << 28, DOUBT = 1 << 21, DOUBT_FROM_FOUR = 1 << 24 };
#define SHIFT_TO_INTEGER 0x1.8p52

/* With x = h + n ln(2) / 2, s = 2^n and tanh(h) = top / bottom, which is within 1e-11 of it. */
VECTORISED static void estimate(int count, const float *restrict from, float *restrict out,
                                char *restrict doubtful) {
    for (int i = 0; i < count; i++) {
        const float size = fabsf(from[i]);
        const double x = size < 10 ? size : 10;
        const double shifted = fma(x, 2 / M_LN2, SHIFT_TO_INTEGER + 1023);
        const double h = fma(shifted - (SHIFT_TO_INTEGER + 1023), -M_LN2 / 2, x), square = h * h;
        const double top = h * fma(square, 10, 105), bottom = fma(square, square + 45, 105);
        union { double number; uint64_t bits; } s = {shifted}, y;
        s.bits <<= 52;
        const double less = s.number - 1, more = s.number + 1;
        y.number = fma(less, bottom, more * top) / fma(more, bottom, less * top);
        out[i] = copysignf(y.number, from[i]);
        const uint32_t doubt = size < 4 ? DOUBT : DOUBT_FROM_FOUR;
        const uint32_t low = ((uint32_t)y.bits - MIDDLE + doubt) % (2 * MIDDLE);
        doubtful[i] = (low < 2 * doubt) | (size != size);
    }
}

void tanh_as(Vml *reference, int count, const float *from, float *out) {
    _Alignas(64) char doubtful[TILE_ELEMENTS];
    _Alignas(64) float asked[TILE_ELEMENTS], answers[TILE_ELEMENTS];
    int places[TILE_ELEMENTS], found = 0;
    estimate(count, from, out, doubtful);
    for (char *at = doubtful; (at = memchr(at, 1, doubtful + count - at)); at++) {
        places[found] = at - doubtful;
        asked[found++] = from[at - doubtful];
    }
    if (found) reference(found, asked, answers, VML_MODE);
    for (int i = 0; i < found; i++) out[places[i]] = answers[i];
}
