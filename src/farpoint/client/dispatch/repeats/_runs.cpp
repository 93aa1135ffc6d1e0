#include "_runs.h"

#include <structmember.h>

#include <cstring>
#include <new>

namespace runs {
namespace {

constexpr int64_t INSTRUCTIONS_MAX = 512;

struct Life {
    PyObject_HEAD
    PyObject *queue, *stream, *live, *id;
};

PyTypeObject *run_type, *life_type;
int64_t last_serial;

void put(std::string &out, int marker, uint64_t bits, int size_bytes) {
    out.push_back(char(marker));
    while (size_bytes--) out.push_back(char(bits >> 8 * size_bytes));
}

void release(void *object, void (*free_memory)(void *)) {
    PyObject *type = (PyObject *)Py_TYPE((PyObject *)object);
    free_memory(object);
    Py_DECREF(type);
}

// A closed session's queue is never emptied, and its streams lead back to it.
int traverse_run(Run *run, visitproc visit, void *arg) {
    Py_VISIT(run->stream);
    Py_VISIT(run->hold);
    Py_VISIT(run->definitions);
    return visit((PyObject *)run_type, arg);
}

void end_run(Run *run) {
    PyObject_GC_UnTrack(run);
    Py_XDECREF(run->stream), Py_XDECREF(run->hold), Py_XDECREF(run->definitions);
    std::destroy_at(&run->bytes);
    release(run, PyObject_GC_Del);
}

template <std::string Run::Bytes::*part>
PyObject *bytes_of(Run *run, void *) {
    return PyBytes_FromStringAndSize((run->bytes.*part).data(), (run->bytes.*part).size());
}

bool queue_free(Life *life) try {
    Run *run = PyDict_DelItem(life->live, life->id) ? nullptr : last(life->queue, life->stream, nullptr);
    if (!run) return false;
    int64_t id = PyLong_AsLongLong(life->id);
    std::string number;
    encode(number, id);
    run->bytes.encoded += number;
    add_word(run->bytes.frees, id);
    run->count++;
    return true;
} catch (const std::bad_alloc &) {
    return PyErr_NoMemory();
}

void end_life(Life *life) {
    PyObject *kind, *error, *traceback;
    PyErr_Fetch(&kind, &error, &traceback);
    if (!queue_free(life)) PyErr_WriteUnraisable(nullptr);
    PyErr_Restore(kind, error, traceback);
    for (PyObject *part : {life->queue, life->stream, life->live, life->id}) Py_DECREF(part);
    release(life, PyObject_Free);
}

#define MEMBER(name, kind) {#name, kind, offsetof(Run, name), READONLY}
PyMemberDef run_members[] = {
    MEMBER(stream, T_OBJECT),  MEMBER(definitions, T_OBJECT),  MEMBER(count, T_LONGLONG),
    MEMBER(work, T_LONGLONG),  MEMBER(size_bytes, T_LONGLONG), MEMBER(hold, T_OBJECT),
    {},
};
#define BYTES(name) {#name, (getter)bytes_of<&Run::Bytes::name>}
PyGetSetDef run_properties[] = {BYTES(encoded), BYTES(forms), BYTES(ids), BYTES(numbers), BYTES(frees), {}};
PyType_Slot run_slots[] = {
    {Py_tp_dealloc, (void *)end_run}, {Py_tp_traverse, (void *)traverse_run},
    {Py_tp_members, run_members},     {Py_tp_getset, run_properties},
    {},
};
PyType_Slot life_slots[] = {{Py_tp_dealloc, (void *)end_life}, {}};

constexpr unsigned FLAGS = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_DISALLOW_INSTANTIATION;
PyType_Spec run_spec = {"farpoint.Run", sizeof(Run), 0, FLAGS | Py_TPFLAGS_HAVE_GC, run_slots};
// The cycle collector cannot see a life, so it ends only with its storage.
PyType_Spec life_spec = {"farpoint.Life", sizeof(Life), 0, FLAGS, life_slots};

}  // namespace

void encode(std::string &out, int64_t number) {
    if (-32 <= number && number < 128) return out.push_back(char(number));
    uint64_t magnitude = number < 0 ? ~uint64_t(number) << 1 : number;
    int width = magnitude >> 32 ? 3 : magnitude >> 16 ? 2 : magnitude >> 8 ? 1 : 0;
    put(out, (number < 0 ? 0xd0 : 0xcc) + width, number, 1 << width);
}

void encode(std::string &out, double number) {
    uint64_t bits;
    memcpy(&bits, &number, sizeof bits);
    put(out, 0xcb, bits, sizeof bits);
}

void encode_length(std::string &out, size_t items) {
    if (items < 16) return out.push_back(char(0x90 + items));
    items >> 16 ? put(out, 0xdd, items, 4) : put(out, 0xdc, items, 2);
}

Run *last(PyObject *queue, PyObject *stream, PyObject *hold) {
    if (Py_ssize_t length = PySequence_Size(queue)) {
        Owned entry = PySequence_GetItem(queue, length - 1);
        if (!entry) return nullptr;
        Run *run = (Run *)(PyObject *)entry;
        bool is_open = Py_TYPE(entry) == run_type && run->count < INSTRUCTIONS_MAX;
        if (is_open && run->stream == stream && (!hold || hold == run->hold)) return run;
    }
    NoCollection scope;
    Owned entry = PyType_GenericAlloc(run_type, 0);
    if (!entry) return nullptr;
    Run *run = (Run *)(PyObject *)entry;
    new (&run->bytes) Run::Bytes();
    run->hold = Py_NewRef(hold ? hold : Py_None);
    run->stream = Py_NewRef(stream), run->serial = ++last_serial;
    if (!(run->definitions = PyList_New(0))) return nullptr;
    Owned queued = PyObject_CallMethodObjArgs(queue, names.append, (PyObject *)entry, nullptr);
    return queued ? run : nullptr;
}

Owned new_life(PyObject *queue, PyObject *stream, PyObject *id) {
    Owned live = GET(stream, live);
    if (!live || PyDict_SetItem(live, id, (PyObject *)&PyBaseObject_Type)) return nullptr;
    Life *life = PyObject_New(Life, life_type);
    if (!life) return PyDict_DelItem(live, id), nullptr;
    life->queue = Py_NewRef(queue), life->stream = Py_NewRef(stream);
    life->live = Py_NewRef(live), life->id = Py_NewRef(id);
    return (PyObject *)life;
}

bool create_types() {
    return (run_type = (PyTypeObject *)PyType_FromSpec(&run_spec)) &&
           (life_type = (PyTypeObject *)PyType_FromSpec(&life_spec));
}

}  // namespace runs
