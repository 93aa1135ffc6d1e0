// Python's references, lock and collector, as scopes.

#pragma once

#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include <utility>

class Owned {
    PyObject *object;

   public:
    Owned(PyObject *stolen = nullptr) : object(stolen) {}
    Owned(Owned &&other) : object(std::exchange(other.object, nullptr)) {}
    void operator=(Owned &&other) { std::swap(object, other.object); }
    ~Owned() { Py_XDECREF(object); }
    operator PyObject *() const { return object; }
};

struct Interpreter {
    PyGILState_STATE state = PyGILState_Ensure();
    ~Interpreter() { PyGILState_Release(state); }
};

// A collection would run finalizers, and they any code and any thread.
struct NoCollection {
    bool was_enabled = PyGC_Disable();
    ~NoCollection() {
        if (was_enabled) PyGC_Enable();
    }
};

#define ATTRIBUTES(X) X(_location) X(live) X(threads) X(new_id) X(queue) X(append) \
    X(is_flush_due) X(room) X(room_bytes) X(failure) X(number)
#define AS_NAME(name) PyObject *name;
inline struct Names { ATTRIBUTES(AS_NAME) } names;

#define GET(object, name) Owned(PyObject_GenericGetAttr(object, names.name))
#define SET(object, name, value) (PyObject_GenericSetAttr(object, names.name, value) == 0)
