/* Routines that a tape calls, where PyTorch's kernels take or branch on one element at a time. */
#include <math.h>
#include <stdatomic.h>
#include <string.h>

#include "_tape.h"

enum { SHARE_ELEMENTS = 16384 };

typedef struct Job {
    int (*part)(const struct Job *, int64_t first, int64_t end);
    int64_t count, share;
    const void *shape;
    void *results[2];
    const float *sources[3];
    atomic_llong taken;
    atomic_int nan;
} Job;

static void do_parts(void *argument) {
    Job *job = argument;
    for (int64_t first; (first = atomic_fetch_add(&job->taken, job->share)) < job->count;)
        if (job->part(job, first, LEAST(first + job->share, job->count))) job->nan = 1;
}

static int do_job(Job *job, const Pool *pool) {
    if (pool->threads > 1 && job->count > job->share) pool->parallel(do_parts, job, pool->threads, 0);
    else do_parts(job);
    return job->nan;
}

/* Each axis has a size and two steps in bytes. After `count` of them comes the size of a run. */
VECTORISED void copy_axes(char *restrict to, const char *restrict from, const int64_t *axes, int64_t count) {
    const int64_t size = axes[0], to_step = axes[1], from_step = axes[2], run = axes[3];
    if (count > 1) for (int64_t i = 0; i < size; i++) copy_axes(to + i * to_step, from + i * from_step, axes + 3, count - 1);
    else if (run != 4) for (int64_t i = 0; i < size; i++) memcpy(to + i * to_step, from + i * from_step, run);
    else if (to_step == 4 && !from_step) for (int64_t i = 0; i < size; i++) memcpy(to + i * 4, from, 4);
    else for (int64_t i = 0; i < size; i++) memcpy(to + i * to_step, from + i * from_step, 4);
}

/* `places` has a row for each tap: where it lies in a plane, for each result. */
typedef struct { int64_t planes, inputs, results, taps; const int32_t *places; } Windows;

/* The first of equal values stays. Masks make the choice, or the compiler would branch. */
VECTORISED static int pool_planes(const Job *job, int64_t first, int64_t end) {
    const Windows w = *(const Windows *)job->shape;
    for (int64_t plane = first; plane < end; plane++) {
        int32_t *most = (int32_t *)job->results[0] + plane * w.results;
        int64_t *where = (int64_t *)job->results[1] + plane * w.results;
        const float *from = job->sources[0] + plane * w.inputs;
        for (int64_t tap = 0; tap < w.taps; tap++)
#pragma GCC ivdep
            for (int64_t i = 0; i < w.results; i++) {
                const int32_t at = w.places[tap * w.results + i];
                const union { float number; int32_t bits; } new = {from[at]}, old = {.bits = most[i]};
                const int32_t wins = -(!tap | (new.number > old.number) | (new.number != new.number));
                most[i] ^= (old.bits ^ new.bits) & wins;
                where[i] ^= (where[i] ^ at) & wins;
            }
    }
    return 0;
}

void max_pool(const Windows *windows, float *most, int64_t *where, const float *from, const Pool *pool) {
    do_job(&(Job){pool_planes, windows->planes, SHARE_ELEMENTS / windows->inputs + 1, windows, {most, where}, {from}}, pool);
}

/* Returns whether an index is out of range or a sum is NaN, which the kernel must then handle. */
static int unpool_planes(const Job *job, int64_t first, int64_t end) {
    const Windows w = *(const Windows *)job->shape;
    for (int64_t plane = first; plane < end; plane++) {
        const uint64_t *where = (const uint64_t *)job->sources[1] + plane * w.results;
        const float *gradient = job->sources[0] + plane * w.results;
        float *to = memset((float *)job->results[0] + plane * w.inputs, 0, w.inputs * sizeof(float));
        for (int64_t i = 0; i < w.results; i++)
            if (where[i] >= (uint64_t)w.inputs || isnan(to[where[i]] += gradient[i])) return 1;
    }
    return 0;
}

int max_pool_backward(const Windows *windows, float *to, const float *gradient, const void *where, const Pool *pool) {
    const int64_t share = SHARE_ELEMENTS / windows->inputs + 1;
    return do_job(&(Job){unpool_planes, windows->planes, share, windows, {to}, {gradient, where}}, pool);
}

/* The gradient's records lie `step` elements apart, as they do behind a skip connection. */
typedef struct { int64_t count, length, step; } Records;

VECTORISED static int prelu_elements(const Job *job, int64_t first, int64_t end) {
    const Records records = *(const Records *)job->shape;
    float *for_input = job->results[0], *for_weight = job->results[1];
    const float *inputs = job->sources[1], weight = *job->sources[2];
    int nan = 0;
    for (int64_t record = first / records.length, stop; first < end; record++, first = stop) {
        const float *gradients = job->sources[0] + record * (records.step - records.length);
        stop = LEAST(end, (record + 1) * records.length);
#pragma GCC ivdep
        for (int64_t i = first; i < stop; i++) {
            const float input = inputs[i], one = weight * gradients[i], other = input * gradients[i];
            for_input[i] = input > 0 ? gradients[i] : one;
            for_weight[i] = input > 0 ? 0 : other;
            nan |= -isunordered(one, other);
        }
    }
    return nan;
}

/* For a single weight. Returns whether a result may be NaN. */
int prelu_backward(const Records *records, float *for_input, float *for_weight,
                   const float *gradient, const float *input, const float *weight, const Pool *pool) {
    Job job = {prelu_elements, records->count * records->length, SHARE_ELEMENTS, records,
               {for_input, for_weight}, {gradient, input, weight}};
    return do_job(&job, pool);
}

/* Returns whether the number may have been rounded on its way here. */
int count(uint64_t *counter, const double *number) {
    return fabs(*number) < 0x1p53 ? *counter += (int64_t)*number, 0 : 1;
}

/* PyTorch's Mersenne Twister. It makes new words when one is left. */
enum { WORDS = 624, LAG = 397 };
typedef struct { int32_t left; _Bool is_seeded; uint32_t next, words[WORDS]; } Twister;

static inline uint32_t tempered(uint32_t word) {
    word ^= word >> 11, word ^= word << 7 & 0x9D2C5680, word ^= word << 15 & 0xEFC60000;
    return word ^ word >> 18;
}

static inline void twist(uint32_t *words, int first, int end, int to_next, int to_lagged) {
    for (int i = first; i < end; i++) {
        const uint32_t mixed = (words[i] & 0x80000000) | (words[i + to_next] & 0x7FFFFFFF);
        words[i] = words[i + to_lagged] ^ mixed >> 1 ^ (-(mixed & 1) & 0x9908B0DF);
    }
}

/* Each element takes 53 bits of two words, which may come from two twists.
 * Returns whether the state is one that no seed leads to. */
VECTORISED int draw_mask(float *mask, int64_t size, int64_t bound, Twister *state) {
    uint32_t drawn[WORDS + 1], *words = state->words;
    if (state->left != 1 && (state->left < 1 || state->left > WORDS || state->next + state->left != WORDS + 1)) return 1;
    for (int64_t held = 0, count; size; size -= held / 2, mask += held / 2, held %= 2) {
        if (state->left == 1) {
            twist(words, 0, WORDS - LAG, 1, LAG), twist(words, WORDS - LAG, WORDS - 1, 1, LAG - WORDS);
            twist(words, WORDS - 1, WORDS, 1 - WORDS, LAG - WORDS), state->left = WORDS + 1;
        }
        const uint32_t *fresh = words + WORDS + 1 - state->left;
        count = LEAST(state->left - 1, 2 * size - held);
        for (int64_t i = 0; i < count; i++) drawn[held + i] = tempered(fresh[i]);
        held += count, state->left -= count, state->next = WORDS + 1 - state->left;
        for (int64_t i = 0; i < held / 2; i++)
            mask[i] = ((int64_t)(drawn[2 * i] & 0x1FFFFF) << 32 | drawn[2 * i + 1]) < bound;
        drawn[0] = drawn[held - 1];
    }
    return 0;
}
