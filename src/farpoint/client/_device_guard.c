/* Methods for the device's guard, with the layouts of `c10::Device` and `c10::Stream`. */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>

typedef struct { int8_t type, index; } Device;
typedef struct { Device device; int64_t id; } Stream;
static Device first_device;

static int8_t guard_type(void) { return first_device.type; }
static Device guard_device(void) { return first_device; }
static Stream guard_stream(void) { return (Stream){first_device, 0}; }

/* A stream guard exchanges twice: for the only stream, and then for what it was first given. */
static _Thread_local long open_guards;
static Stream guard_exchange(void *self, Stream stream) {
    open_guards += stream.id ? -1 : 1;
    return (Stream){first_device, 1};
}

static PyObject *count_stream_guards(PyObject *module, PyObject *unused) {
    return PyLong_FromLong(open_guards);
}

static PyObject *guard_methods(PyObject *module, PyObject *device_type) {
    first_device.type = (int8_t)PyLong_AsLong(device_type);
    if (PyErr_Occurred()) return NULL;
    return Py_BuildValue("{sNsNsNsN}", "type", PyLong_FromVoidPtr(guard_type), "device",
                         PyLong_FromVoidPtr(guard_device), "stream", PyLong_FromVoidPtr(guard_stream),
                         "exchange", PyLong_FromVoidPtr(guard_exchange));
}

static PyMethodDef methods[] = {
    {"guard_methods", guard_methods, METH_O, NULL},
    {"count_stream_guards", count_stream_guards, METH_NOARGS, NULL},
    {0},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_device_guard", NULL, 0, methods};

PyMODINIT_FUNC PyInit__device_guard(void) { return PyModule_Create(&definition); }
