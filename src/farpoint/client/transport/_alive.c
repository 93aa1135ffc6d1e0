/* Searches from the interpreter's roots for storages, to show that they are no garbage.
 *
 * The search holds the interpreter throughout, runs no Python code and takes no references, so
 * the program cannot tell that it happened. In Python it could: `f_locals` keeps a frame's objects
 * alive, and plans read reference counts. A storage that is missed only costs a collection.
 *
 * It follows only what Python's collector does. Not `grad`: while another thread clears that, it
 * lets go of the interpreter, and the field still points at the freed tensor.
 */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

/* Private, and the same from 3.11 to 3.13. collector.py tests it before the first search. */
typedef struct {
    PyObject_HEAD
    void *back;
    struct {
        void *specials[8];
        int32_t flags[2];
        PyObject *variables[];
    } *data;
} Frame;

/* A longer container is more likely to be the user's data than to lead to a pointer. */
enum { NEAR_LENGTH_MAX = 1024, NO_PARENT = -1 };

/* A set of addresses, by open addressing. */
typedef struct {
    PyObject **slots;
    size_t count;
    int bits;
} Set;

typedef struct {
    PyObject *object;
    int32_t parent;
    int32_t is_on_path;
} Node;

typedef struct {
    Node *nodes;
    size_t count, capacity;
} Queue;

typedef struct {
    PyObject *wanted, *key_of, *kept;
    PyTypeObject *storage, *function;
    Set seen, hints;
    Queue near, far;
    int32_t parent;
    int is_wide, is_in_function;
} Search;

static PyObject **slot_of(const Set *set, PyObject *object) {
    size_t mask = ((size_t)1 << set->bits) - 1;
    size_t index = (uint64_t)(uintptr_t)object * 0x9E3779B97F4A7C15u >> (64 - set->bits);
    while (set->slots[index] && set->slots[index] != object) index = (index + 1) & mask;
    return &set->slots[index];
}

static int resize(Set *set, int bits) {
    Set larger = {calloc((size_t)1 << bits, sizeof(PyObject *)), set->count, bits};
    if (!larger.slots) return PyErr_NoMemory(), -1;
    for (size_t index = 0; set->slots && index < (size_t)1 << set->bits; index++)
        if (set->slots[index]) *slot_of(&larger, set->slots[index]) = set->slots[index];
    free(set->slots);
    *set = larger;
    return 0;
}

/* 1 if it is new, 0 if not, -1 after an error. */
static int add(Set *set, PyObject *object) {
    if (2 * set->count >= (size_t)1 << set->bits && resize(set, set->bits + 1) < 0) return -1;
    PyObject **slot = slot_of(set, object);
    if (*slot) return 0;
    *slot = object;
    set->count++;
    return 1;
}

static int push(Queue *queue, Node node) {
    if (queue->count == queue->capacity) {
        size_t capacity = 2 * queue->capacity + 1024;
        Node *nodes = capacity < INT32_MAX ? realloc(queue->nodes, capacity * sizeof(Node)) : NULL;
        if (!nodes) return PyErr_NoMemory(), -1;
        queue->nodes = nodes, queue->capacity = capacity;
    }
    queue->nodes[queue->count++] = node;
    return 0;
}

/* What leads into the libraries, or is large, is searched last. */
static int is_far(const Search *search, PyObject *object) {
    if (PyDict_Check(object)) return search->is_in_function || PyDict_Size(object) > NEAR_LENGTH_MAX;
    if (PyList_Check(object)) return PyList_Size(object) > NEAR_LENGTH_MAX;
    if (PyTuple_Check(object)) return PyTuple_Size(object) > NEAR_LENGTH_MAX;
    if (PyAnySet_Check(object)) return PySet_Size(object) > NEAR_LENGTH_MAX;
    return PyType_Check(object) || PyModule_Check(object);
}

static int visit(PyObject *object, void *argument) {
    Search *search = argument;
    int is_hinted = *slot_of(&search->hints, object) != NULL;
    if (!is_hinted && !search->is_wide) return 0;
    if (!PyObject_GC_IsTracked(object)) return 0;
    int is_new = add(&search->seen, object);
    if (is_new <= 0) return is_new;
    Queue *queue = !is_hinted && is_far(search, object) ? &search->far : &search->near;
    return push(queue, (Node){object, search->parent, 0});
}

/* Visits the result of a call, which must outlive the search. */
static int visit_result(Search *search, PyObject *result) {
    int status = !result || PyList_Append(search->kept, result) < 0 ? -1 : visit(result, search);
    Py_XDECREF(result);
    return status;
}

static int strike_off(Search *search, int32_t index) {
    Node *nodes = search->near.nodes;
    PyObject *key = PyObject_CallFunctionObjArgs(search->key_of, nodes[index].object, NULL);
    if (!key) {
        /* Its constructor is still running. */
        if (!PyErr_ExceptionMatches(PyExc_AttributeError)) return -1;
        return PyErr_Clear(), 0;
    }
    int status = PySet_Discard(search->wanted, key);
    Py_DECREF(key);
    for (; index != NO_PARENT && !nodes[index].is_on_path; index = nodes[index].parent)
        nodes[index].is_on_path = 1;
    return status < 0 ? -1 : 0;
}

static int expand(Search *search, int32_t index) {
    PyObject *object = search->near.nodes[index].object;
    PyTypeObject *type = Py_TYPE(object);
    if (type == search->storage) return strike_off(search, index);
    search->parent = index;
    search->is_in_function = type == search->function;
    traverseproc traverse = (traverseproc)PyType_GetSlot(type, Py_tp_traverse);
    return traverse && traverse(object, visit, search) ? -1 : 0;
}

/* An argument that is also a cell has one place. */
static Py_ssize_t count_variables(PyObject *frame) {
    PyObject *code = (PyObject *)PyFrame_GetCode((PyFrameObject *)frame);
    PyObject *plain = PyObject_GetAttrString(code, "co_varnames");
    PyObject *cells = plain ? PyObject_GetAttrString(code, "co_cellvars") : NULL;
    PyObject *enclosing = cells ? PyObject_GetAttrString(code, "co_freevars") : NULL;
    Py_ssize_t count = enclosing ? PyTuple_Size(plain) + PyTuple_Size(enclosing) : -1;
    for (Py_ssize_t index = 0; enclosing && index < PyTuple_Size(cells); index++)
        count += PySequence_Contains(plain, PyTuple_GetItem(cells, index)) == 0;
    Py_XDECREF(enclosing), Py_XDECREF(cells), Py_XDECREF(plain), Py_DECREF(code);
    return count;
}

/* A running frame shows the collector nothing. Its callers' frames live as long as it does. */
static int visit_stack(Search *search, PyObject *frame) {
    while (frame != Py_None) {
        Py_ssize_t count = count_variables(frame);
        if (count < 0) return -1;
        for (Py_ssize_t index = 0; index < count; index++) {
            PyObject *variable = ((Frame *)frame)->data->variables[index];
            if (variable && visit(variable, search) < 0) return -1;
        }
        if (visit_result(search, PyObject_GetAttrString(frame, "f_globals")) < 0) return -1;
        if (!(frame = PyObject_GetAttrString(frame, "f_back"))) return -1;
        int status = PyList_Append(search->kept, frame);
        Py_DECREF(frame);
        if (status < 0) return -1;
    }
    return 0;
}

static int visit_roots(Search *search, PyObject *roots, PyObject *frames) {
    search->parent = NO_PARENT, search->is_in_function = 0;
    PyObject *thread, *frame;
    for (Py_ssize_t position = 0; PyDict_Next(frames, &position, &thread, &frame);)
        if (visit_stack(search, frame) < 0) return -1;
    for (Py_ssize_t index = 0; index < PyTuple_Size(roots); index++)
        if (visit(PyTuple_GetItem(roots, index), search) < 0) return -1;
    return 0;
}

/* First along the hints, to their ends. Then breadth first, until nothing is wanted. */
static int run(Search *search, PyObject *roots, PyObject *frames, size_t objects_max) {
    if (visit_roots(search, roots, frames) < 0) return -1;
    for (size_t index = 0; index < search->near.count; index++)
        if (expand(search, (int32_t)index) < 0) return -1;
    if (!objects_max) return 0;
    search->is_wide = 1;
    objects_max += search->seen.count;
    if (visit_roots(search, roots, frames) < 0) return -1;
    size_t next_far = 0;
    for (size_t index = 0; PySet_Size(search->wanted) && search->seen.count < objects_max; index++) {
        if (index == search->near.count) {
            if (next_far == search->far.count) break;
            if (push(&search->near, search->far.nodes[next_far++]) < 0) return -1;
        }
        if (expand(search, (int32_t)index) < 0) return -1;
    }
    return 0;
}

static PyObject *paths_of(Queue *queue) {
    /* The addresses are packed over the nodes, which are larger and no longer needed. */
    char *packed = (char *)queue->nodes;
    size_t size_bytes = 0;
    for (size_t index = 0; index < queue->count; index++) {
        Node node = queue->nodes[index];
        if (!node.is_on_path) continue;
        memcpy(packed + size_bytes, &node.object, sizeof node.object);
        size_bytes += sizeof node.object;
    }
    return PyBytes_FromStringAndSize(packed, (Py_ssize_t)size_bytes);
}

static int load_hints(Set *hints, const char *packed, Py_ssize_t size_bytes) {
    PyObject *object;
    for (Py_ssize_t at = 0; at + (Py_ssize_t)sizeof object <= size_bytes; at += sizeof object) {
        memcpy(&object, packed + at, sizeof object);
        if (object && add(hints, object) < 0) return -1;
    }
    return 0;
}

static PyObject *search_from_roots(PyObject *module, PyObject *args) {
    Search search = {0};
    PyObject *roots, *current_frames, *paths = NULL;
    const char *hints;
    Py_ssize_t hints_bytes, objects_max;
    if (!PyArg_ParseTuple(args, "O!O!y#n(OO!O!O)", &PySet_Type, &search.wanted, &PyTuple_Type,
                          &roots, &hints, &hints_bytes, &objects_max, &current_frames, &PyType_Type,
                          &search.storage, &PyType_Type, &search.function, &search.key_of))
        return NULL;
    /* A collection would run finalizers, and they any code. */
    int was_enabled = PyGC_Disable();
    PyObject *frames = PyObject_CallNoArgs(current_frames);
    /* The keys can be reached too, from the caller's frame, so none may be freed on the way. */
    if (frames && (search.kept = PySequence_List(search.wanted)) && resize(&search.seen, 12) == 0 &&
        resize(&search.hints, 12) == 0 && load_hints(&search.hints, hints, hints_bytes) == 0 &&
        run(&search, roots, frames, objects_max > 0 ? (size_t)objects_max : 0) == 0)
        paths = paths_of(&search.near);
    if (was_enabled) PyGC_Enable();
    free(search.seen.slots), free(search.hints.slots);
    free(search.near.nodes), free(search.far.nodes);
    Py_XDECREF(search.kept), Py_XDECREF(frames);
    return paths;
}

static PyObject *first_variable(PyObject *module, PyObject *unused) {
    Frame *frame = (Frame *)PyEval_GetFrame();
    return PyLong_FromVoidPtr(frame ? frame->data->variables[0] : NULL);
}

static PyMethodDef METHODS[] = {
    {"search", search_from_roots, METH_VARARGS,
     "search(wanted, roots, hints, objects_max, tools): discards the key of each storage that it\n"
     "reaches, and gives the addresses on the paths to them, as the next call's hints."},
    {"first_variable", first_variable, METH_NOARGS,
     "The address that the search would take for that of the caller's first variable."},
    {NULL},
};

static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_alive", NULL, 0, METHODS};

PyMODINIT_FUNC PyInit__alive(void) { return PyModuleDef_Init(&MODULE); }
