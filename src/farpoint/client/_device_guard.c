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

static PyObject *guard_methods(PyObject *module, PyObject *device_type) {
    first_device.type = (int8_t)PyLong_AsLong(device_type);
    if (PyErr_Occurred()) return NULL;
    return Py_BuildValue("{sNsNsN}", "type", PyLong_FromVoidPtr(guard_type), "device",
                         PyLong_FromVoidPtr(guard_device), "stream", PyLong_FromVoidPtr(guard_stream));
}

static PyMethodDef methods[] = {{"guard_methods", guard_methods, METH_O, NULL}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_device_guard", NULL, 0, methods};

PyMODINIT_FUNC PyInit__device_guard(void) { return PyModule_Create(&definition); }
