/* The client's usual call and usual view, once their recipes are cached. See `shortcuts.py`. */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stddef.h>
#include <stdint.h>
#include <structmember.h>

#define KEY_PARTS_MAX 48
#define HANDLER_ARGUMENTS 5 /* Those of `__torch_dispatch__`, whose last two are these: */
#define ARGS(given) (given)[3]
#define KWARGS(given) (given)[4]

#define GIVEN(X) X(Pointer) X(Storage) X(Release) X(Call) X(encode) X(Raw) X(make_wrapper) X(strided) X(tracers) \
    X(gather) X(default_dtype) X(is_inference_mode) X(handlers) X(find_rule)
#define ATTRIBUTES(X) X(_location) X(_life) X(id) X(place) X(size_bytes) X(stream) X(live) \
    X(threads) X(new_id) X(enqueue) X(is_flush_due) X(submit) X(room) X(room_bytes) X(failure) \
    X(shortcut) X(form) X(device) X(itemsize)
#define DECLARE(name) PyObject *name;
static struct { GIVEN(DECLARE) } given;
static struct { ATTRIBUTES(DECLARE) } names;
static PyObject *life_type, *zero;

static void drop(PyObject **object) { Py_XDECREF(*object); }
#define OWNED __attribute__((cleanup(drop))) PyObject *
#define GET(object, name) PyObject_GetAttr(object, names.name)
#define SET(object, name, value) PyObject_SetAttr(object, names.name, value)
#define AT PyTuple_GetItem
#define CALL(...) PyObject_CallFunctionObjArgs(__VA_ARGS__, NULL)

/* A function below that gives NULL with no exception declines: it has changed nothing. */

static int is_pointer(PyObject *value) { return (PyObject *)Py_TYPE(value) == given.Pointer; }

typedef struct {
    Py_ssize_t count;
    PyObject *parts[KEY_PARTS_MAX];
} Key;

static void release_key(Key *key) {
    while (key->count) Py_DECREF(key->parts[--key->count]);
}

static int add_part(Key *key, PyObject *part) {
    if (part) key->parts[key->count++] = part;
    return part != NULL;
}

static PyObject *look_up(PyObject *recipes, Key *key) {
    OWNED tuple = PyTuple_New(key->count);
    if (!tuple) return NULL;
    for (; key->count; key->count--)
        PyTuple_SetItem(tuple, key->count - 1, key->parts[key->count - 1]);
    return Py_XNewRef(PyDict_GetItemWithError(recipes, tuple));
}

static PyObject *point_at(PyObject *form, PyObject *start, PyObject *place, PyObject *location) {
    OWNED arguments = PyTuple_Pack(8, given.Pointer, AT(form, 1), AT(form, 2), start, Py_None,
                                   AT(form, 3), given.strided, AT(place, 2));
    OWNED pointer = arguments ? PyObject_Call(given.make_wrapper, arguments, NULL) : NULL;
    return pointer && SET(pointer, _location, location) == 0 ? Py_NewRef(pointer) : NULL;
}

/* Views. `state` has the Python handler and its recipes. */

static PyObject *try_view(PyObject *state, PyObject *args, PyObject *kwargs) {
    __attribute__((cleanup(release_key))) Key key;
    key.count = 0;
    Py_ssize_t count = PyTuple_Size(args);
    if (count < 1 || count > KEY_PARTS_MAX || !is_pointer(AT(args, 0))) return NULL;
    if (kwargs != Py_None && PyDict_Size(kwargs)) return NULL;
    OWNED is_inference_mode = PyObject_CallNoArgs(given.is_inference_mode);
    if (is_inference_mode != Py_False) return NULL;
    OWNED location = GET(AT(args, 0), _location);
    if (!location) return NULL;
    add_part(&key, Py_NewRef(AT(location, 1)));
    for (Py_ssize_t at = 1; at < count; at++) {
        PyObject *value = AT(args, at);
        if (!add_part(&key, PyList_CheckExact(value) ? PyList_AsTuple(value) : Py_NewRef(value)))
            return NULL;
    }
    OWNED recipe = look_up(AT(state, 1), &key);
    OWNED form = recipe ? GET(recipe, form) : NULL;
    if (!form || form == Py_None) return NULL;
    PyObject *storage = AT(location, 0), *offset = AT(location, 2);
    OWNED item_bytes = offset == zero ? NULL : GET(AT(form, 3), itemsize);
    if (offset != zero && !item_bytes) return NULL;
    OWNED start = item_bytes ? PyNumber_FloorDivide(offset, item_bytes) : Py_NewRef(Py_None);
    OWNED place = start ? GET(storage, place) : NULL;
    OWNED viewed = place ? PyTuple_Pack(3, storage, AT(form, 0), offset) : NULL;
    return viewed ? point_at(form, start, place, viewed) : NULL;
}

/* Calls. `state` also has `is_scalar` by position, the scalars' names, and the switches' reader. */

static PyObject *gather(PyObject *value, int is_scalar, PyObject *operands, PyObject *scalars) {
    if (is_pointer(value)) {
        OWNED location = GET(value, _location);
        return location && PyList_Append(operands, value) == 0 ? Py_NewRef(AT(location, 1)) : NULL;
    }
    if (is_scalar && (PyFloat_CheckExact(value) || PyLong_CheckExact(value)))
        return PyList_Append(scalars, value) == 0 ? PyObject_Type(value) : NULL;
    if (value == Py_None || PyLong_CheckExact(value)) return Py_NewRef(value);
    return CALL(given.gather, value, is_scalar ? Py_True : Py_False, operands, scalars);
}

static int gather_all(PyObject *state, PyObject *args, PyObject *kwargs, Key *key,
                      PyObject *operands, PyObject *scalars) {
    Py_ssize_t count = PyTuple_Size(args), at;
    Py_ssize_t named = kwargs == Py_None ? 0 : PyDict_Size(kwargs);
    if (count < 0 || named < 0 || count > PyTuple_Size(AT(state, 2))) return 0;
    if (count + 2 * named + 3 > KEY_PARTS_MAX) return 0;
    if (named && PyDict_Contains(kwargs, names.device)) return 0;
    if (!add_part(key, PyObject_CallNoArgs(given.default_dtype))) return 0;
    if (!add_part(key, PyObject_CallNoArgs(AT(state, 4)))) return 0;
    for (at = 0; at < count; at++) {
        int is_scalar = AT(AT(state, 2), at) == Py_True;
        if (!add_part(key, gather(AT(args, at), is_scalar, operands, scalars))) return 0;
    }
    PyObject *name, *value;
    for (at = 0; named-- && PyDict_Next(kwargs, &at, &name, &value);) {
        int is_scalar = PySet_Contains(AT(state, 3), name);
        add_part(key, Py_NewRef(name));
        if (is_scalar < 0 || !add_part(key, gather(value, is_scalar, operands, scalars))) return 0;
    }
    return 1;
}

/* The operands' one place. `held` keeps their storages until the call is queued. */
static PyObject *locate(PyObject *operands, PyObject *held, PyObject *ids, PyObject *offsets) {
    OWNED place = NULL;
    for (Py_ssize_t at = 0; at < PyList_Size(operands); at++) {
        PyObject *operand = PyList_GetItem(operands, at);
        OWNED location = is_pointer(operand) ? GET(operand, _location) : NULL;
        OWNED own_place = location ? GET(AT(location, 0), place) : NULL;
        if (!own_place || (place && place != own_place)) return NULL;
        if (!place) place = Py_NewRef(own_place);
        PyObject *id = GET(AT(location, 0), id);
        if (!id) return NULL;
        PyList_SetItem(ids, at, id);
        PyList_SetItem(offsets, at, Py_NewRef(AT(location, 2)));
        PyTuple_SetItem(held, at, Py_NewRef(location));
    }
    return Py_XNewRef(place);
}

static int take_credit(PyObject *stream, PyObject *size_bytes) {
    OWNED failure = GET(stream, failure);
    OWNED room = failure == Py_None ? GET(stream, room) : NULL;
    OWNED room_bytes = room ? GET(stream, room_bytes) : NULL;
    if (!room_bytes || PyLong_AsLong(room) <= 0 || PyLong_AsLongLong(room_bytes) <= 0) return 0;
    OWNED left = PyLong_FromLong(PyLong_AsLong(room) - 1);
    OWNED left_bytes = left ? PyNumber_Subtract(room_bytes, size_bytes) : NULL;
    return left_bytes && SET(stream, room, left) == 0 && SET(stream, room_bytes, left_bytes) == 0;
}

static PyObject *new_storage(PyObject *place, PyObject *size_bytes, PyObject *enqueue,
                             PyObject *results) {
    PyObject *courier = AT(place, 0), *stream = AT(place, 1);
    OWNED new_id = GET(courier, new_id);
    OWNED id = new_id ? PyObject_CallNoArgs(new_id) : NULL;
    OWNED live = id ? GET(stream, live) : NULL;
    OWNED life = live ? PyType_GenericAlloc((PyTypeObject *)life_type, 0) : NULL;
    OWNED storage = life ? PyType_GenericAlloc((PyTypeObject *)given.Storage, 0) : NULL;
    OWNED release = storage ? CALL(given.Release, life, enqueue) : NULL;
    if (!release || SET(release, stream, stream) || SET(release, id, id) || SET(storage, id, id) ||
        SET(storage, place, place) || SET(storage, size_bytes, size_bytes) ||
        SET(storage, _life, life) || PyDict_SetItem(live, id, release) || PyList_Append(results, id))
        return NULL;
    return Py_NewRef(storage);
}

static int submit(PyObject *courier, PyObject *enqueue, PyObject *entry) {
    OWNED queued = CALL(enqueue, entry);
    OWNED is_flush_due = queued ? GET(courier, is_flush_due) : NULL;
    if (is_flush_due != Py_False) return is_flush_due != NULL;
    OWNED nothing = PyTuple_New(0);
    OWNED scheduled = PyObject_CallMethodObjArgs(courier, names.submit, nothing, NULL);
    return scheduled != NULL;
}

enum { NUMBER, NOTE, NOTE_BYTES, FORM, RESULT_BYTES, GIVEN_BACK }; /* `Recipe.shortcut` */

static PyObject *try_call(PyObject *state, PyObject *args, PyObject *kwargs) {
    __attribute__((cleanup(release_key))) Key key;
    key.count = 0;
    if (PyDict_Size(given.tracers)) return NULL;
    OWNED operands = PyList_New(0);
    OWNED scalars = operands ? PyList_New(0) : NULL;
    if (!scalars || !gather_all(state, args, kwargs, &key, operands, scalars)) return NULL;
    OWNED ids = PyList_New(PyList_Size(operands));
    OWNED offsets = ids ? PyList_New(PyList_Size(operands)) : NULL;
    OWNED held = offsets ? PyTuple_New(PyList_Size(operands)) : NULL;
    OWNED place = held ? locate(operands, held, ids, offsets) : NULL;
    if (!place) return NULL;
    PyObject *courier = AT(place, 0), *stream = AT(place, 1);
    OWNED recipe = add_part(&key, GET(courier, threads)) ? look_up(AT(state, 1), &key) : NULL;
    OWNED known = recipe ? GET(recipe, shortcut) : NULL;
    if (!known || known == Py_None || !take_credit(stream, AT(known, NOTE_BYTES))) return NULL;

    PyObject *form = AT(known, FORM);
    OWNED enqueue = GET(courier, enqueue);
    OWNED results = enqueue ? PyList_New(0) : NULL;
    if (!results) return NULL;
    OWNED storage = NULL;
    if (form != Py_None && !(storage = new_storage(place, AT(known, RESULT_BYTES), enqueue, results)))
        return NULL;
    OWNED call = CALL(given.Call, AT(known, NUMBER), ids, offsets, scalars, results);
    /* Encoded while it is in the cache, and before its lists count towards a collection. */
    OWNED encoded = call ? CALL(given.encode, call) : NULL;
    OWNED raw = encoded ? CALL(given.Raw, encoded) : NULL;
    OWNED entry = raw ? PyTuple_Pack(3, stream, raw, AT(known, NOTE)) : NULL;
    if (!entry || !submit(courier, enqueue, entry)) return NULL;
    if (!storage) return PyObject_GetItem(operands, AT(known, GIVEN_BACK));
    OWNED location = PyTuple_Pack(3, storage, AT(form, 0), zero);
    return location ? point_at(form, Py_None, place, location) : NULL;
}

typedef PyObject *Attempt(PyObject *, PyObject *, PyObject *);

static inline PyObject *handle(Attempt attempt, PyObject *state, PyObject *const *at, Py_ssize_t count) {
    if (count != HANDLER_ARGUMENTS) return PyErr_Format(PyExc_TypeError, "a handler takes 5 arguments");
    PyObject *result = attempt(state, ARGS(at), KWARGS(at));
    if (result || PyErr_Occurred()) return result;
    return CALL(AT(state, 0), at[0], at[1], at[2], ARGS(at), KWARGS(at));
}

static PyObject *view(PyObject *state, PyObject *const *at, Py_ssize_t count) {
    return handle(try_view, state, at, count);
}

static PyObject *call(PyObject *state, PyObject *const *at, Py_ssize_t count) {
    return handle(try_call, state, at, count);
}

static PyMethodDef view_method = {"view", (PyCFunction)view, METH_FASTCALL, NULL};
static PyMethodDef call_method = {"call", (PyCFunction)call, METH_FASTCALL, NULL};

static PyObject *for_view(PyObject *module, PyObject *state) {
    return PyCFunction_NewEx(&view_method, state, NULL);
}

static PyObject *for_call(PyObject *module, PyObject *state) {
    return PyCFunction_NewEx(&call_method, state, NULL);
}

static PyObject *find_handler(PyObject *module, PyObject *const *at, Py_ssize_t count) {
    if (count != 2) return PyErr_Format(PyExc_TypeError, "expected an overload and a class");
    if (at[1] != given.Pointer) return CALL(given.find_rule, at[0], at[1]);
    OWNED id = PyLong_FromVoidPtr(at[0]);
    PyObject *handler = id ? PyDict_GetItemWithError(given.handlers, id) : NULL;
    return handler || !PyErr_Occurred() ? Py_NewRef(handler ? handler : Py_None) : NULL;
}

static PyObject *configure(PyObject *module, PyObject *objects) {
#define TAKE(name) if (!(given.name = PyMapping_GetItemString(objects, #name))) return NULL;
    GIVEN(TAKE)
    Py_RETURN_NONE;
}

/* Methods for the device's guard, with the layouts of `c10::Device` and `c10::Stream`. */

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

/* What `Storage._life` needs: weak references, and to be hidden from the cycle collector. */

typedef struct { PyObject_HEAD PyObject *weak_references; } Life;

static void end_life(PyObject *life) {
    PyTypeObject *type = Py_TYPE(life);
    PyObject_ClearWeakRefs(life);
    PyObject_Free(life);
    Py_DECREF(type);
}

static PyMemberDef life_members[] = {
    {"__weaklistoffset__", T_PYSSIZET, offsetof(Life, weak_references), READONLY},
    {0},
};
static PyType_Slot life_slots[] = {{Py_tp_dealloc, end_life}, {Py_tp_members, life_members}, {0}};
static PyType_Spec life_spec = {"farpoint.Life", sizeof(Life), 0, Py_TPFLAGS_DEFAULT, life_slots};

static PyMethodDef methods[] = {
    {"configure", configure, METH_O, NULL},
    {"for_view", for_view, METH_VARARGS, NULL},
    {"for_call", for_call, METH_VARARGS, NULL},
    {"find_handler", (PyCFunction)find_handler, METH_FASTCALL, NULL},
    {"guard_methods", guard_methods, METH_O, NULL},
    {0},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_shortcuts", NULL, 0, methods};

PyMODINIT_FUNC PyInit__shortcuts(void) {
#define INTERN(name) if (!(names.name = PyUnicode_InternFromString(#name))) return NULL;
    ATTRIBUTES(INTERN)
    if (!(zero = PyLong_FromLong(0)) || !(life_type = PyType_FromSpec(&life_spec))) return NULL;
    return PyModule_Create(&definition);
}
