// Reads a call off PyTorch's stack: a key, and the parts that may vary under one key.

#pragma once

#include <cmath>
#include <cstring>

#include "_pytorch.h"
#include "_runs.h"

struct Parameter {
    bool is_scalar;
    // PyTorch leaves out an argument that has its default, so that value has a key of its own.
    double default_value;
};

struct Operation {
    std::vector<Parameter> parameters;
    bool is_view, heeds_switches;
};

struct Switch {
    uint8_t (*read)(void *context, int, int);
    int first, second;
};

struct Slot {
    Py_ssize_t offset;
    PyObject *&of(PyObject *storage) const { return *(PyObject **)((char *)storage + offset); }
};

inline struct StorageSlots { Slot id, place, size_bytes, life; } slots;
inline PyObject *pointer_type, *storage_type;
inline std::vector<Switch> switches;

// Its objects are borrowed, so they are valid until Python code runs.
struct Reading {
    struct Operand {
        pytorch::TensorImpl *impl;
        PyObject *storage, *layout;
        int64_t id, offset;
    };

    PyObject *overload, *place;
    const Operation *operation;
    std::vector<uint64_t> key;
    std::vector<Operand> operands;
    std::string scalars;
    size_t scalar_count;

    PyObject *courier() const { return PyTuple_GetItem(place, 0); }
    PyObject *stream() const { return PyTuple_GetItem(place, 1); }

    // False for a call that only Python can take, such as one with a tensor to upload.
    bool read(PyObject *called, const Operation &described, const pytorch::Value *arguments) {
        overload = called, operation = &described, place = nullptr, scalar_count = 0;
        key.clear(), operands.clear(), scalars.clear();
        key.push_back(uintptr_t(overload));
        key.push_back(settings());
        for (const Parameter &parameter : operation->parameters)
            if (!add(*arguments++, parameter)) return false;
        if (!place) return false;
        // The dispatch keys tell whether it is an inference tensor, or known to be zero.
        key.push_back(pytorch::keys_of(operands[0].impl));
        if (operation->is_view) return operands.size() == 1;
        Owned threads = GET(courier(), threads);
        if (threads) key.push_back(PyLong_AsLong(threads));
        return threads;
    }

    uint64_t settings() const {
        if (operation->is_view) return pytorch::is_inference_mode();
        static volatile double subnormal = 5e-324;
        uint64_t all = pytorch::default_dtype() << 1 | (subnormal == 0);
        if (operation->heeds_switches) {
            void *context = pytorch::context();
            for (const Switch &one : switches) all = all << 4 | one.read(context, one.first, one.second);
        }
        return all;
    }

    // An `instructions.Call` but for the ids of its results. `head` ends with its definition.
    void encode(std::string &out, const std::string &head, size_t result_count) const {
        out = head;
        runs::encode_length(out, operands.size());
        for (const Operand &operand : operands) runs::encode(out, operand.id);
        runs::encode_length(out, operands.size());
        for (const Operand &operand : operands) runs::encode(out, operand.offset);
        runs::encode_length(out, scalar_count);
        out += scalars;
        runs::encode_length(out, result_count);
    }

    // The same call, as `holding.Columns` has it.
    void add_columns(runs::Run::Bytes &out, int64_t definition, const std::vector<int64_t> &results) const {
        for (size_t word : {size_t(definition), operands.size(), scalar_count, results.size()})
            runs::add_word(out.forms, word);
        for (const Operand &operand : operands) {
            runs::add_word(out.ids, operand.id);
            runs::encode(out.numbers, operand.offset);
        }
        for (int64_t id : results) runs::add_word(out.ids, id);
        out.numbers += scalars;
    }

   private:
    // Each part of a key starts with its kind, which fixes its length.
    enum Kind : uint64_t { NONE, POINTER, TRUTH, LIST, TEXT, INTEGER, REAL, SCALAR = 8 };

    bool add_part(uint64_t kind, uint64_t value = 0) {
        key.push_back(kind), key.push_back(value);
        return true;
    }

    bool add(const pytorch::Value &value, const Parameter &parameter) {
        using pytorch::tags;
        if (value.tag == tags.Tensor) return add_tensor(value.tensor, parameter);
        if (value.tag == tags.Int) return add_number(INTEGER, value.integer, parameter);
        if (value.tag == tags.Double) return add_number(REAL, value.real, parameter);
        if (value.tag == tags.Bool) return add_part(TRUTH, value.truth);
        if (value.tag == tags.None) return add_part(NONE);
        if (value.tag == tags.String) {
            add_part(TEXT, value.string->text.size());
            key.insert(key.end(), value.string->text.begin(), value.string->text.end());
            return true;
        }
        if (value.tag != tags.GenericList) return false;
        add_part(LIST, value.list->items.size());
        for (const pytorch::Value &item : value.list->items)
            if (!add(item, parameter)) return false;
        return true;
    }

    template <typename Number>
    bool add_number(Kind kind, Number number, const Parameter &parameter) {
        if (parameter.is_scalar && double(number) != parameter.default_value) {
            runs::encode(scalars, number), scalar_count++;
            return add_part(kind | SCALAR);
        }
        uint64_t bits;
        memcpy(&bits, &number, sizeof bits);
        return add_part(kind, bits);
    }

    bool add_tensor(pytorch::TensorImpl *impl, const Parameter &parameter) {
        if (impl == pytorch::undefined) return add_part(NONE);
        PyObject *object = pytorch::object_of(impl);
        if (object && (PyObject *)Py_TYPE(object) == pointer_type) return add_pointer(impl, object);
        // PyTorch wraps the 2 of `x * 2` in a tensor.
        Owned number = pytorch::to_python({pytorch::boxed(pytorch::share(impl))});
        if (!number) return false;
        if (PyFloat_CheckExact(number)) return add_number(REAL, PyFloat_AsDouble(number), parameter);
        if (!PyLong_CheckExact(number)) return false;
        int64_t integer = PyLong_AsLongLong(number);
        return !PyErr_Occurred() && add_number(INTEGER, integer, parameter);
    }

    bool add_pointer(pytorch::TensorImpl *impl, PyObject *pointer) {
        Owned location = GET(pointer, _location);
        PyObject *offset = location ? PyTuple_GetItem(location, 2) : nullptr;
        if (!offset || !PyLong_CheckExact(offset)) return false;
        PyObject *storage = PyTuple_GetItem(location, 0), *layout = PyTuple_GetItem(location, 1);
        if ((PyObject *)Py_TYPE(storage) != storage_type) return false;
        PyObject *own_place = slots.place.of(storage), *id = slots.id.of(storage);
        if (!own_place || !id || (place && place != own_place)) return false;
        place = own_place;
        operands.push_back({impl, storage, layout, PyLong_AsLongLong(id), PyLong_AsLongLong(offset)});
        return !PyErr_Occurred() && add_part(POINTER, uintptr_t(layout));
    }
};
