// Queues instructions that are already encoded. Neighbours for one stream share an entry, a run.

#pragma once

#include <cstdint>
#include <string>

#include "_python.h"

namespace runs {

struct Run {
    PyObject_HEAD
    PyObject *stream, *hold, *definitions;
    int64_t serial, count, work, size_bytes;
    struct Bytes {
        // All but the first are `holding.Columns`. Calls are in them only if there is a hold.
        std::string encoded, forms, ids, numbers, frees;
    } bytes;
};

inline void add_word(std::string &column, int64_t word) { column.append((char *)&word, sizeof word); }

// MessagePack, in the shortest form, as the wire's encoder writes it.
void encode(std::string &out, int64_t number);
void encode(std::string &out, double number);
void encode_length(std::string &out, size_t items);

// The run at the end of the queue, which is new if need be. It is valid until Python code runs.
// A call's `hold` is its plan's or None. A free has none, and joins any run.
Run *last(PyObject *queue, PyObject *stream, PyObject *hold);

// A `Storage._life` that queues the free itself as it dies.
Owned new_life(PyObject *queue, PyObject *stream, PyObject *id);

bool create_types();

}  // namespace runs
