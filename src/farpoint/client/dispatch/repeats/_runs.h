// Queues instructions that are already encoded. Neighbours for one stream share an entry, a run.

#pragma once

#include <cstdint>
#include <string>

#include "_python.h"

namespace runs {

struct Run {
    PyObject_HEAD
    PyObject *stream, *definitions;
    int64_t serial, count, work, size_bytes;
    std::string encoded;
};

// MessagePack, in the shortest form, as the wire's encoder writes it.
void encode(std::string &out, int64_t number);
void encode(std::string &out, double number);
void encode_length(std::string &out, size_t items);

// The run at the end of the queue, which is new if need be. It is valid until Python code runs.
Run *last(PyObject *queue, PyObject *stream);

// A `Storage._life` that queues the free itself as it dies.
Owned new_life(PyObject *queue, PyObject *stream, PyObject *id);

bool create_types();

}  // namespace runs
