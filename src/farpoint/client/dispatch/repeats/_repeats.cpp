// Repeats calls that a Python handler has taught it. See `__init__.py`.
//
// From reading a call to queueing it no Python code runs, so no other thread, signal handler or
// finalizer does. A function that gives false has queued no call, and Python then takes it.

#include <unordered_map>

#include "_reading.h"

namespace {

using pytorch::Stack;
using pytorch::Tensor;
using pytorch::TensorImpl;
using pytorch::Value;

constexpr size_t LESSONS_MAX = 32768, RESULTS_MAX = 8, DEVICES_MAX = 128;

// A new pointer if it has a layout, or else an operand, or else nothing.
struct Result {
    Owned layout, size_bytes;
    std::vector<int64_t> shape, stride;
    int64_t item_bytes, span_bytes, shift_bytes;
    int dtype, operand = -1;
};

struct Lesson {
    std::vector<Result> results;
    size_t new_count = 0;
    std::string head;
    Owned definition;
    int64_t definition_number, size_bytes, last_run = 0;
    std::vector<Owned> layouts;  // Keeps the addresses in its key from being reused.
};

struct Hash {
    size_t operator()(const std::vector<uint64_t> &key) const {
        uint64_t hash = 0;
        for (uint64_t word : key) hash = (hash << 5 | hash >> 59) * 0x9E3779B97F4A7C15u + word;
        return hash;
    }
};

// Never destroyed, since that would come after Python's end.
auto &lessons = *new std::unordered_map<std::vector<uint64_t>, Lesson, Hash>;
auto &operations = *new std::unordered_map<PyObject *, Operation>;
auto *allocators = new pytorch::Allocator[DEVICES_MAX];
auto &reading = *new Reading;
auto &instruction = *new std::string;
auto &result_ids = *new std::vector<int64_t>;

PyObject *captures, *detach_overload;
uint64_t device_keys, python_keys;

// The call that this thread has passed to Python for want of a lesson.
thread_local Reading unknown;

Tensor point_at(PyObject *storage, const Result &form, int64_t offset_bytes, int device_index) {
    auto empty = [&](pytorch::Extents shape, pytorch::Extents stride) {
        return pytorch::empty(shape, stride, &allocators[device_index], device_keys, form.dtype);
    };
    int64_t start = offset_bytes / form.item_bytes, one = 1;
    int64_t end = form.span_bytes ? start + form.span_bytes / form.item_bytes : 0;
    Tensor tensor = start ? empty(end, one) : empty(form.shape, form.stride);
    if (start) pytorch::restride(tensor.impl, form.shape, form.stride, pytorch::SymInt{start});
    pytorch::keys_of(tensor.impl) |= python_keys;
    Owned offset = PyLong_FromLongLong(offset_bytes);
    Owned location = offset ? PyTuple_Pack(3, storage, +form.layout, +offset) : nullptr;
    Owned pointer = location ? pytorch::wrap(tensor, pointer_type) : nullptr;
    return pointer && SET(pointer, _location, location) ? std::move(tensor) : Tensor();
}

Owned new_storage(const Result &form, PyObject *queue) {
    Owned new_id = GET(reading.courier(), new_id);
    Owned id = new_id ? PyObject_CallNoArgs(new_id) : nullptr;
    Owned life = id ? runs::new_life(queue, reading.stream(), id) : nullptr;
    Owned storage = life ? PyType_GenericAlloc((PyTypeObject *)storage_type, 0) : nullptr;
    if (!storage) return nullptr;
    slots.id.of(storage) = Py_NewRef(id), slots.size_bytes.of(storage) = Py_NewRef(form.size_bytes);
    slots.place.of(storage) = Py_NewRef(reading.place), slots.life.of(storage) = Py_NewRef(life);
    runs::encode(instruction, result_ids.emplace_back(PyLong_AsLongLong(id)));
    return storage;
}

int device_index() {
    int32_t index = 0;
    pytorch::device_index(&reading.operands[0].impl, &index);
    return index;
}

bool repeat_view(const Lesson &lesson, Tensor *results) {
    const Reading::Operand &viewed = reading.operands[0];
    const Result &form = lesson.results[0];
    *results = point_at(viewed.storage, form, viewed.offset + form.shift_bytes, device_index());
    return results->impl;
}

bool take_credit(PyObject *stream, int64_t size_bytes) {
    if (GET(stream, failure) != Py_None) return false;
    Owned room = GET(stream, room), room_bytes = room ? GET(stream, room_bytes) : nullptr;
    if (!room_bytes) return false;
    int64_t calls = PyLong_AsLongLong(room), bytes = PyLong_AsLongLong(room_bytes);
    if (calls <= 0 || bytes <= 0) return false;
    room = PyLong_FromLongLong(calls - 1), room_bytes = PyLong_FromLongLong(bytes - size_bytes);
    return room && room_bytes && SET(stream, room, room) && SET(stream, room_bytes, room_bytes);
}

// None outside a planned call. Null if the thread's capture has yet to meet this session.
PyObject *current_hold() {
    if (!PyDict_Size(captures)) return Py_None;
    Owned thread = PyLong_FromUnsignedLong(PyThread_get_thread_ident());
    if (!thread) return nullptr;
    PyObject *capture = PyDict_GetItem(captures, thread);
    return capture ? PyDict_GetItem(capture, reading.courier()) : Py_None;
}

bool repeat_call(Lesson &lesson, Tensor *results) {
    PyObject *hold = current_hold();
    if (!hold || GET(reading.courier(), is_flush_due) != Py_True) return false;
    Owned queue = GET(reading.courier(), queue);
    if (!queue || !take_credit(reading.stream(), lesson.size_bytes)) return false;
    reading.encode(instruction, lesson.head, lesson.new_count);
    result_ids.clear();
    for (const Result &form : lesson.results) {
        if (form.layout) {
            Owned storage = new_storage(form, queue);
            if (storage) *results = point_at(storage, form, 0, device_index());
        } else if (form.operand >= 0) {
            *results = pytorch::share(reading.operands[form.operand].impl);
        } else {
            *results = Tensor(pytorch::undefined);
        }
        if (!results++->impl) return false;
    }
    runs::Run *run = runs::last(queue, reading.stream(), hold);
    if (!run) return false;
    if (lesson.last_run != run->serial && PyList_Append(run->definitions, lesson.definition))
        return false;
    lesson.last_run = run->serial;
    if (hold != Py_None) reading.add_columns(run->bytes, lesson.definition_number, result_ids);
    run->bytes.encoded += instruction;
    run->count++, run->work++, run->size_bytes += lesson.size_bytes;
    return true;
}

// Gives the number of results, or -1. A call that it could learn is left in `unknown`.
int repeat(PyObject *overload, const Operation &operation, const Value *arguments, Tensor *results) {
    NoCollection scope;
    if (reading.read(overload, operation, arguments)) {
        auto found = lessons.find(reading.key);
        if (found == lessons.end()) return unknown = reading, -1;
        Lesson &lesson = found->second;
        if (operation.is_view ? repeat_view(lesson, results) : repeat_call(lesson, results))
            return lesson.results.size();
    }
    PyErr_Clear();
    return unknown.overload = nullptr, -1;
}

bool may_repeat() { return Py_IsInitialized() && !pytorch::count_modes(); }

const Operation *described(PyObject *overload) {
    auto found = operations.find(overload);
    return found == operations.end() || PyErr_Occurred() ? unknown.overload = nullptr, nullptr : &found->second;
}

struct InPython {
    ~InPython() { unknown.overload = nullptr; }
};

// Two methods of `c10::impl::PyInterpreterVTable`, and PyTorch's own versions of them.

void (*dispatch_in_python)(void *, const pytorch::OperatorHandle &, Stack *);
Tensor (*detach_in_python)(void *, TensorImpl *);

bool try_dispatch(const pytorch::OperatorHandle &handle, Stack &stack) {
    Interpreter lock;
    PyObject *overload = pytorch::overload_of(handle);
    const Operation *operation = described(overload);
    if (!operation) return false;
    size_t rest = stack.size() - operation->parameters.size();
    Tensor results[RESULTS_MAX];
    int count = repeat(overload, *operation, &stack[rest], results);
    if (count < 0) return false;
    for (size_t at = rest; at < stack.size(); at++) pytorch::destroy(stack[at]);
    stack.resize(rest);
    for (int at = 0; at < count; at++) stack.push_back(pytorch::boxed(std::move(results[at])));
    return true;
}

void dispatch(void *self, const pytorch::OperatorHandle &handle, Stack *stack) {
    if (!may_repeat()) unknown.overload = nullptr;
    else if (try_dispatch(handle, *stack)) return;
    InPython scope;
    dispatch_in_python(self, handle, stack);
}

Tensor try_detach(TensorImpl *impl) {
    Interpreter lock;
    Value argument;
    argument.tag = pytorch::tags.Tensor, argument.tensor = impl;
    Tensor result;
    if (const Operation *operation = described(detach_overload))
        repeat(detach_overload, *operation, &argument, &result);
    return result;
}

Tensor detach(void *self, TensorImpl *impl) {
    if (!may_repeat()) unknown.overload = nullptr;
    else if (Tensor result = try_detach(impl); result.impl) return result;
    InPython scope;
    return detach_in_python(self, impl);
}

// What Python calls.

bool read_numbers(PyObject *tuple, std::vector<int64_t> &numbers) {
    numbers.clear();
    for (Py_ssize_t at = 0; at < PyTuple_Size(tuple); at++)
        numbers.push_back(PyLong_AsLongLong(PyTuple_GetItem(tuple, at)));
    return !PyErr_Occurred();
}

bool read_form(PyObject *given, Result &form) {
    PyObject *layout, *shape, *stride;
    if (!PyArg_ParseTuple(given, "OOOiLLL", &layout, &shape, &stride, &form.dtype, &form.item_bytes,
                          &form.span_bytes, &form.shift_bytes))
        return false;
    form.layout = Py_NewRef(layout), form.size_bytes = PyLong_FromLongLong(form.span_bytes);
    return form.size_bytes && read_numbers(shape, form.shape) && read_numbers(stride, form.stride);
}

bool read_result(PyObject *given, Result &result) {
    if (PyLong_Check(given)) return result.operand = PyLong_AsLong(given), !PyErr_Occurred();
    return given == Py_None || read_form(given, result);
}

// Whether the handler took the call as this module read it.
bool agrees(Lesson &lesson, PyObject *layouts, PyObject *sent_ids, std::string_view sent) {
    if (unknown.key[1] != unknown.settings()) return false;
    if (PyTuple_Size(layouts) != Py_ssize_t(unknown.operands.size())) return false;
    for (const Reading::Operand &operand : unknown.operands) {
        if (PyTuple_GetItem(layouts, lesson.layouts.size()) != operand.layout) return false;
        lesson.layouts.emplace_back(Py_NewRef(operand.layout));
    }
    if (unknown.operation->is_view) return lesson.results.size() == 1 && lesson.new_count == 1;
    std::vector<int64_t> ids;
    Owned number = GET(lesson.definition, number);
    if (!number || !read_numbers(sent_ids, ids)) return false;
    lesson.definition_number = PyLong_AsLongLong(number);
    unknown.encode(instruction, lesson.head, lesson.new_count);
    for (int64_t id : ids) runs::encode(instruction, id);
    return instruction == sent;
}

PyObject *wants(PyObject *, PyObject *overload) { return PyBool_FromLong(overload == unknown.overload); }

PyObject *learn(PyObject *, PyObject *args) try {
    Lesson lesson;
    PyObject *overload, *layouts, *results, *definition = Py_None, *sent_ids = nullptr;
    const char *head = "", *sent = "";
    Py_ssize_t head_bytes = 0, sent_bytes = 0;
    if (!PyArg_ParseTuple(args, "OO!O!|OLy#y#O!", &overload, &PyTuple_Type, &layouts, &PyList_Type,
                          &results, &definition, &lesson.size_bytes, &head, &head_bytes, &sent,
                          &sent_bytes, &PyTuple_Type, &sent_ids))
        return nullptr;
    if (overload != unknown.overload || size_t(PyList_Size(results)) > RESULTS_MAX) Py_RETURN_NONE;
    unknown.overload = nullptr;
    lesson.definition = Py_NewRef(definition), lesson.head.assign(head, head_bytes);
    for (Py_ssize_t at = 0; at < PyList_Size(results); at++) {
        if (!read_result(PyList_GetItem(results, at), lesson.results.emplace_back())) return nullptr;
        lesson.new_count += lesson.results.back().layout != nullptr;
    }
    if (agrees(lesson, layouts, sent_ids, {sent, size_t(sent_bytes)})) {
        if (lessons.size() >= LESSONS_MAX) lessons.clear();
        lessons.emplace(unknown.key, std::move(lesson));
    }
    return PyErr_Occurred() ? nullptr : Py_NewRef(Py_None);
} catch (const std::bad_alloc &) {
    return PyErr_NoMemory();
}

PyObject *describe(PyObject *, PyObject *args) try {
    PyObject *overload, *parameters;
    int is_view, heeds_switches;
    if (!PyArg_ParseTuple(args, "OO!pp", &overload, &PyList_Type, &parameters, &is_view, &heeds_switches))
        return nullptr;
    Operation operation{{}, bool(is_view), bool(heeds_switches)};
    for (Py_ssize_t at = 0; at < PyList_Size(parameters); at++) {
        int is_scalar;
        double default_value;
        if (!PyArg_ParseTuple(PyList_GetItem(parameters, at), "pd", &is_scalar, &default_value))
            return nullptr;
        operation.parameters.push_back({bool(is_scalar), default_value});
    }
    if (operations.emplace(overload, operation).second) Py_INCREF(overload);
    Py_RETURN_NONE;
} catch (const std::bad_alloc &) {
    return PyErr_NoMemory();
}

PyObject *make_pointers(PyObject *, PyObject *args) try {
    PyObject *storage, *forms;
    long long offset;
    signed char index;
    if (!PyArg_ParseTuple(args, "OO!Lb", &storage, &PyTuple_Type, &forms, &offset, &index))
        return nullptr;
    Owned pointers = PyList_New(0);
    Result form;
    for (Py_ssize_t at = 0; pointers && at < PyTuple_Size(forms); at++) {
        if (!read_form(PyTuple_GetItem(forms, at), form)) return nullptr;
        Tensor tensor = point_at(storage, form, offset + form.shift_bytes, index);
        if (!tensor.impl || PyList_Append(pointers, pytorch::object_of(tensor.impl))) return nullptr;
    }
    return Py_XNewRef(pointers);
} catch (const std::exception &error) {
    return PyErr_Format(PyExc_RuntimeError, "%s", error.what());
}

PyObject *configure(PyObject *, PyObject *args) {
    using pytorch::tags;
    PyObject *getters;
    unsigned long long library;
    signed char device_type;
#define AS_ADDRESS(name) &tags.name,
    if (!PyArg_ParseTuple(args, "(OOOO)(nnnn)K(IIIIIII)(nn)(bKK)O!", &pointer_type, &storage_type, &captures,
                          &detach_overload, &slots.id.offset, &slots.place.offset,
                          &slots.size_bytes.offset, &slots.life.offset, &library,
                          TAGS(AS_ADDRESS) &pytorch::object_offset,
                          &pytorch::keys_offset, &device_type, &device_keys, &python_keys,
                          &PyList_Type, &getters))
        return nullptr;
    Py_INCREF(args);
    for (size_t index = 0; index < DEVICES_MAX; index++) allocators[index].device = {device_type, int8_t(index)};
    for (Py_ssize_t at = 0; at < PyList_Size(getters); at++) {
        const char *symbol;
        Switch &one = switches.emplace_back();
        if (!PyArg_ParseTuple(PyList_GetItem(getters, at), "sii", &symbol, &one.first, &one.second))
            return nullptr;
        if (!(one.read = (decltype(one.read))dlsym((void *)library, symbol))) Py_RETURN_FALSE;
    }
    return PyBool_FromLong(pytorch::find_functions((void *)library));
}

// Gives PyTorch's interpreter a copy of its method table, with two methods replaced.
PyObject *step_in(PyObject *, PyObject *args) {
    constexpr size_t PREFIX = 2;
    static void *table[128];
    Py_ssize_t method_count, dispatch_slot, detach_slot;
    if (!PyArg_ParseTuple(args, "nnn", &method_count, &dispatch_slot, &detach_slot)) return nullptr;
    if (dispatch_in_python || PREFIX + method_count > std::size(table)) Py_RETURN_FALSE;
    void **&methods = *(void ***)*pytorch::interpreter();
    std::copy(methods - PREFIX, methods + method_count, table);
    dispatch_in_python = (decltype(dispatch_in_python))std::exchange(table[PREFIX + dispatch_slot], (void *)dispatch);
    detach_in_python = (decltype(detach_in_python))std::exchange(table[PREFIX + detach_slot], (void *)detach);
    __atomic_store_n(&methods, table + PREFIX, __ATOMIC_RELEASE);
    Py_RETURN_TRUE;
}

PyMethodDef methods[] = {
    {"configure", configure, METH_VARARGS}, {"make_pointers", make_pointers, METH_VARARGS},
    {"step_in", step_in, METH_VARARGS},     {"describe", describe, METH_VARARGS},
    {"wants", wants, METH_O},               {"learn", learn, METH_VARARGS},
    {},
};
PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_repeats", nullptr, 0, methods};

}  // namespace

PyMODINIT_FUNC PyInit__repeats() {
#define INTERN(name) if (!(names.name = PyUnicode_InternFromString(#name))) return nullptr;
    ATTRIBUTES(INTERN)
    return runs::create_types() ? PyModule_Create(&definition) : nullptr;
}
