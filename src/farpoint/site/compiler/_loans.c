/* Stands in for TensorIteratorBase::for_each, to which an elementwise kernel hands its inner loop.
 *
 * That loop is a closure on the kernel's stack, so it can be used only until for_each returns.
 */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdatomic.h>
#include <stdlib.h>

#include "../_import_slot.h"
#include "_tape.h"

#define FOR_EACH "_ZN2at18TensorIteratorBase8for_eachEN3c1012function_refIFvPPcPKlllEEEl"

/* A c10::SmallVector, with more room than it uses. */
typedef struct { int64_t *items; uint32_t size, capacity; int64_t room[16]; } Strides;

static void (*for_each)(void *iterator, Loop *, intptr_t context, int64_t grain);
static int64_t (*numel)(const void *iterator);
static char *(*data_ptr)(const void *iterator, int64_t argument);
/* The result is built in place, which C can say only for x86-64's convention. */
static void (*get_dim_strides)(Strides *result, const void *iterator, int axis);

typedef struct { Loan *loan; int64_t elements; int measures; PyObject *meanwhile; } Request;
static _Thread_local Request *pending;

typedef struct { const Loan *loan; int64_t elements; atomic_llong share; atomic_int is_odd; } Split;

static void find_share(intptr_t context, char **data, const int64_t *strides, int64_t count, int64_t rows) {
    Split *split = (Split *)context;
    if (data[0] == split->loan->data[0]) split->share = count;
}

static void check_share(intptr_t context, char **data, const int64_t *strides, int64_t count, int64_t rows) {
    Split *split = (Split *)context;
    const int64_t first = (data[0] - split->loan->data[0]) / strides[0], share = split->share;
    if (rows != 1 || first % share || count != LEAST(share, split->elements - first)) split->is_odd = 1;
}

/* Zero unless the loop would run once over each of some equal shares, and once over the rest. */
static int64_t share_of(void *iterator, const Loan *loan) {
    Split split = {loan, numel(iterator)};
    for_each(iterator, find_share, (intptr_t)&split, loan->grain);
    if (split.share && loan->strides[0]) for_each(iterator, check_share, (intptr_t)&split, loan->grain);
    return split.is_odd || !loan->strides[0] ? 0 : split.share;
}

static void describe(Loan *loan, const void *iterator) {
    Strides strides;
    get_dim_strides(&strides, iterator, 0);
    memset(loan->strides, 0, sizeof loan->strides);
    memset(loan->sources, 0, sizeof loan->sources);
    loan->arguments = strides.size <= LOAN_ARGUMENTS ? strides.size : 0;
    for (int i = 0; i < loan->arguments; i++) {
        loan->strides[i] = strides.items[i];
        loan->data[i] = data_ptr(iterator, i);
        loan->sources[i] = -1;
        for (int operand = 0; operand < LOAN_OPERANDS; operand++)
            if (loan->data[i] == loan->operands[operand]) loan->sources[i] = 1 + operand;
    }
    if (strides.items != strides.room) free(strides.items);
}

static void lend(void *iterator, Loop *loop, intptr_t context, int64_t grain) {
    Request *request = pending;
    /* Other loops convert the call's numbers. */
    if (!request || numel(iterator) != request->elements) {
        for_each(iterator, loop, context, grain);
        return;
    }
    pending = 0;
    Loan *loan = request->loan;
    describe(loan, iterator);
    loan->loop = loop, loan->context = context, loan->grain = grain;
    loan->share = request->measures && loan->arguments ? share_of(iterator, loan) : 0;
    const PyGILState_STATE state = PyGILState_Ensure();
    PyObject *result = PyObject_CallNoArgs(request->meanwhile);
    if (!result) PyErr_WriteUnraisable(request->meanwhile);
    Py_XDECREF(result);
    PyGILState_Release(state);
    loan->loop = 0;
    pending = request;
}

PyObject *start_borrowing(PyObject *module, PyObject *handle) {
    void *library = PyLong_AsVoidPtr(handle);
    if (!library) return NULL;
#if defined(__x86_64__)
    void **slot = import_slot(library, FOR_EACH);
    for_each = dlsym(library, FOR_EACH);
    numel = dlsym(library, "_ZNK2at18TensorIteratorBase5numelEv");
    data_ptr = dlsym(library, "_ZNK2at18TensorIteratorBase8data_ptrEl");
    get_dim_strides = dlsym(library, "_ZNK2at18TensorIteratorBase15get_dim_stridesEi");
    if (slot && for_each && numel && data_ptr && get_dim_strides) {
        *slot = lend;
        Py_RETURN_TRUE;
    }
#endif
    Py_RETURN_FALSE;
}

PyObject *borrow(PyObject *module, PyObject *arguments) {
    Request request, *outer = pending;
    unsigned long long loan;
    PyObject *call;
    if (!PyArg_ParseTuple(arguments, "KLpOO", &loan, &request.elements, &request.measures, &call,
                          &request.meanwhile))
        return NULL;
    request.loan = (Loan *)loan;
    pending = &request;
    PyObject *result = PyObject_CallNoArgs(call);
    pending = outer;
    return result;
}
