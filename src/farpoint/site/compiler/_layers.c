/* Two layers whose kernels in PyTorch branch on every element, and mispredict half of them. */
#include <math.h>
#include <stdatomic.h>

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

/* Each row of results meets one tap of its windows at a time. The first of equal values stays.
 * The choice is made with masks, or the compiler would make it with a branch. */
static inline void meet(float *restrict most, int64_t *restrict where, const float *restrict plane,
                        int64_t at, int64_t count, int64_t stride, int is_first) {
    for (int64_t i = 0; i < count; i++) {
        union { float number; int32_t bits; } new = {plane[at + i * stride]}, old = {most[i]};
        const int32_t wins = -(is_first | (new.number > old.number) | (new.number != new.number));
        old.bits ^= (old.bits ^ new.bits) & wins;
        most[i] = old.number;
        where[i] ^= (where[i] ^ (at + i * stride)) & wins;
    }
}

VECTORISED static int pool_planes(const Job *job, int64_t first, int64_t end) {
    const Window w = *(const Window *)job->shape;
    const int64_t depth = w.depth / w.kernel_depth, height = w.height / w.kernel_height;
    const int64_t width = w.width / w.kernel_width;
    float *most = (float *)job->results[0] + first * depth * height * width;
    int64_t *where = (int64_t *)job->results[1] + first * depth * height * width;
    for (int64_t number = first; number < end; number++) {
        const float *plane = job->sources[0] + number * w.depth * w.height * w.width;
        for (int64_t z = 0; z < depth; z++)
            for (int64_t y = 0; y < height; y++, most += width, where += width)
                for (int64_t dz = 0; dz < w.kernel_depth; dz++)
                    for (int64_t dy = 0; dy < w.kernel_height; dy++)
                        for (int64_t dx = 0; dx < w.kernel_width; dx++) {
                            const int64_t row = (z * w.kernel_depth + dz) * w.height + y * w.kernel_height + dy;
                            const int64_t at = row * w.width + dx;
                            if (w.kernel_width == 2) meet(most, where, plane, at, width, 2, !(dz | dy | dx));
                            else meet(most, where, plane, at, width, w.kernel_width, !(dz | dy | dx));
                        }
    }
    return 0;
}

void max_pool(const Window *window, float *most, int64_t *where, const float *from, const Pool *pool) {
    const int64_t share = SHARE_ELEMENTS / (window->depth * window->height * window->width) + 1;
    do_job(&(Job){pool_planes, window->planes, share, window, {most, where}, {from}}, pool);
}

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

int prelu_backward(const Records *records, float *for_input, float *for_weight,
                   const float *gradient, const float *input, const float *weight, const Pool *pool) {
    Job job = {prelu_elements, records->count * records->length, SHARE_ELEMENTS, records,
               {for_input, for_weight}, {gradient, input, weight}};
    return do_job(&job, pool);
}
