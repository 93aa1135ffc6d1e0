/* Tells which of many objects have had certain words of their memory written. See tripwires.py. */

#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>

/* A word lies `offset` bytes from the object, or from where an earlier word points. */
typedef struct {
    int64_t earlier, offset;
} Word;

enum { FROM_THE_OBJECT = -1 };

/* One word of every object before the next word of any, so that the cache misses overlap. */
static int compare(PyObject *objects, const Word *words, Py_ssize_t word_count, uintptr_t *seen,
                   PyObject *tripped) {
    Py_ssize_t count = PyList_Size(objects);
    uintptr_t *row = seen + count;
    for (Py_ssize_t index = 0; index < count; index++)
        seen[index] = (uintptr_t)PyList_GetItem(objects, index);
    for (const Word *word = words; word < words + word_count; word++, row += count) {
        if (word->earlier < FROM_THE_OBJECT || word->earlier >= word - words)
            return PyErr_SetString(PyExc_ValueError, "a word must follow an earlier one"), -1;
        const uintptr_t *bases = seen + (word->earlier + 1) * count;
        for (Py_ssize_t index = 0; index < count; index++) {
            uintptr_t value = bases[index] ? *(uintptr_t *)(bases[index] + word->offset) : 0;
            if (value == row[index]) continue;
            row[index] = value;
            /* Neither call can start a collection, so no other code runs. */
            PyObject *number = PyLong_FromSsize_t(index);
            int status = number ? PyList_Append(tripped, number) : -1;
            Py_XDECREF(number);
            if (status < 0) return -1;
        }
    }
    return 0;
}

static PyObject *read_words(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 3 || !PyList_Check(args[0]) || !PyBytes_Check(args[1]) ||
        !PyByteArray_Check(args[2]))
        return PyErr_Format(PyExc_TypeError, "read takes a list, bytes and a bytearray");
    PyObject *tripped = PyList_New(0);
    if (!tripped) return NULL;
    Py_ssize_t word_count = PyBytes_Size(args[1]) / (Py_ssize_t)sizeof(Word);
    Py_ssize_t size_bytes = (word_count + 1) * PyList_Size(args[0]) * (Py_ssize_t)sizeof(uintptr_t);
    if (PyByteArray_Size(args[2]) != size_bytes)
        PyErr_SetString(PyExc_ValueError, "the bytearray does not fit the objects");
    else if (compare(args[0], (Word *)PyBytes_AsString(args[1]), word_count,
                     (uintptr_t *)PyByteArray_AsString(args[2]), tripped) == 0)
        return tripped;
    Py_DECREF(tripped);
    return NULL;
}

static PyMethodDef METHODS[] = {
    {"read", (PyCFunction)(void (*)(void))read_words, METH_FASTCALL,
     "read(objects, words, seen): the index of the object for each word that differs from `seen`,\n"
     "which is brought up to date. `seen` has a row of addresses, and then a row for each word."},
    {NULL},
};

static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_tripwires", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__tripwires(void) { return PyModuleDef_Init(&MODULE); }
