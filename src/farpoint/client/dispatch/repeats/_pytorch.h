// What the module needs of PyTorch's C++, declared here so that it builds without its headers.
// `binary.py` checks the numbers against the installed headers, and finds the two offsets.

#pragma once

#include <dlfcn.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "_python.h"

// Strings, vectors and pointers must lie in memory as PyTorch's own do. The module is optional.
#if !defined(__GLIBCXX__) || !_GLIBCXX_USE_CXX11_ABI || defined(_GLIBCXX_DEBUG)
#error "PyTorch is built with the usual layouts of libstdc++"
#endif
static_assert(sizeof(void *) == 8);

namespace pytorch {

struct TensorImpl;
struct OperatorHandle;
struct Value;

// `c10::intrusive_ptr_target`.
struct Counted {
    void *methods;
    uint64_t references;
};

struct List : Counted {
    std::vector<Value> items;
};

struct String : Counted {
    std::string text;
};

#define TAGS(X) X(None) X(Tensor) X(Double) X(Int) X(Bool) X(String) X(GenericList)
#define AS_FIELD(name) uint32_t name;
inline struct Tags { TAGS(AS_FIELD) } tags;

// `c10::IValue`, but copying or destroying one counts no reference.
struct Value {
    union {
        int64_t integer;
        double real;
        bool truth;
        TensorImpl *tensor;
        List *list;
        String *string;
        Counted *counted;
    };
    uint32_t tag;
};

using Stack = std::vector<Value>;

// A destructor makes a class travel by address, as PyTorch's own do.
struct PassedValue : Value {
    ~PassedValue() {}
};

struct SymInt {
    int64_t value;
    ~SymInt() {}
};

struct Tensor {
    TensorImpl *impl;
    explicit Tensor(TensorImpl *owned = nullptr) : impl(owned) {}
    Tensor(Tensor &&other) : impl(other.release()) {}
    void operator=(Tensor &&other) { std::swap(impl, other.impl); }
    ~Tensor();
    TensorImpl *release() { return std::exchange(impl, nullptr); }
};

struct Extents {
    const int64_t *first;
    size_t count;
    Extents(const std::vector<int64_t> &all) : first(all.data()), count(all.size()) {}
    Extents(const int64_t &only) : first(&only), count(1) {}
};

struct Device {
    int8_t type, index;
};

inline void delete_nothing(void *) {}

struct DataPtr {
    void *data;
    std::unique_ptr<void, void (*)(void *)> context;
    Device device;
};

// A `c10::Allocator` of storages that have a device and no memory.
struct Allocator {
    Device device;
    virtual ~Allocator() {}
    virtual DataPtr allocate(size_t) { return {nullptr, {nullptr, delete_nothing}, device}; }
    virtual bool is_simple_data_ptr(const DataPtr &) const { return true; }
    virtual void *raw_deleter() const { return nullptr; }
    virtual void copy_data(void *, const void *, size_t) const {}
};

#define FUNCTIONS(X)                                                                               \
    X(interpreter, void ***(), "_Z16getPyInterpreterv")                                            \
    X(overload_of, PyObject *(const OperatorHandle &),                                             \
      "_ZN5torch6detail19getTorchApiFunctionERKN3c1014OperatorHandleE")                            \
    X(to_python, Owned(PassedValue), "_ZN5torch3jit10toPyObjectEN3c106IValueE")                    \
    X(wrap, PyObject *(const Tensor &, PyObject *),                                                \
      "_Z16THPVariable_WrapRKN2at10TensorBaseEP11_typeobject")                                     \
    X(empty, Tensor(Extents, Extents, Allocator *, uint64_t, int8_t),                              \
      "_ZN2at6detail21empty_strided_genericEN3c108ArrayRefIlEES3_PNS1_9AllocatorENS1_"             \
      "14DispatchKeySetENS1_10ScalarTypeE")                                                        \
    X(restride, void(TensorImpl *, Extents, Extents, std::optional<SymInt>),                       \
      "_ZN3c1010TensorImpl21set_sizes_and_stridesENS_8ArrayRefINS_6SymIntEEES3_St8optionalIS2_E")  \
    X(count_modes, int64_t(), "_ZN3c104impl20TorchDispatchModeTLS9stack_lenEv")                    \
    X(is_inference_mode, bool(), "_ZN3c1013InferenceMode10is_enabledEv")                           \
    X(default_dtype, int8_t(), "_ZN3c1031get_default_dtype_as_scalartypeEv")                       \
    X(context, void *(), "_ZN2at13globalContextEv")                                                \
    X(device_index, int32_t(TensorImpl *const *, int32_t *), "aoti_torch_get_device_index")        \
    X(new_handle, int32_t(TensorImpl *const *, TensorImpl ***), "aoti_torch_new_tensor_handle")    \
    X(delete_handle, int32_t(void **), "aoti_torch_delete_tensor_object")                          \
    X(undefined, TensorImpl, "_ZN3c1019UndefinedTensorImpl10_singletonE")

#define AS_VARIABLE(name, type, symbol) inline std::add_pointer_t<type> name;
FUNCTIONS(AS_VARIABLE)

inline bool find_functions(void *library) {
#define FIND(name, type, symbol) && (name = (decltype(name))dlsym(library, symbol))
    return true FUNCTIONS(FIND);
}

inline size_t object_offset, keys_offset;

// Null if the tensor has never been in Python.
inline PyObject *object_of(TensorImpl *impl) { return *(PyObject **)((char *)impl + object_offset); }
inline uint64_t &keys_of(TensorImpl *impl) { return *(uint64_t *)((char *)impl + keys_offset); }

// A handle is a counted reference and no more, and what it names is deleted by a virtual method.
inline void let_go(void *counted) { delete_handle(new void *(counted)); }

inline Tensor::~Tensor() {
    if (impl) let_go(impl);
}

inline Tensor share(TensorImpl *impl) {
    TensorImpl **handle;
    if (new_handle(&impl, &handle)) throw std::bad_alloc();
    return Tensor(*std::unique_ptr<TensorImpl *>(handle));
}

inline Value boxed(Tensor tensor) {
    Value value;
    value.tag = tags.Tensor, value.tensor = tensor.release();
    return value;
}

// Only for a value with one of `TAGS`.
inline void destroy(Value value) {
    if (value.tag == tags.Tensor || value.tag == tags.GenericList || value.tag == tags.String)
        let_go(value.counted);
}

}  // namespace pytorch
