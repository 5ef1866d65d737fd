#include "memory.hpp"

#include <fmt/core.h>
#include <sys/mman.h>

#include "failure.hpp"
#include "interpreter.hpp"

namespace stile::python {
namespace {

/// What a capsule named "dltensor" points to, as the DLPack standard lays it out.
struct Tensor {
  std::byte* data;
  std::int32_t device_type;
  std::int32_t device_index;
  std::int32_t dimensions;
  std::uint8_t type;
  std::uint8_t type_bits;
  std::uint16_t type_lanes;
  const std::int64_t* shape;
  const std::int64_t* strides;  ///< In elements. Null for a contiguous tensor.
  std::uint64_t offset_bytes;
};

/// All that such a capsule points to.
struct ManagedTensor {
  Tensor tensor;
  void* context;  ///< Its meaning is the maker's own.
  void (*deleter)(ManagedTensor*);
};

/// The second name is that of the capsule which an array from `np.from_dlpack` has as its base.
const ManagedTensor* managed_tensor(PyObject* capsule) {
  for (const char* name : {"dltensor", "numpy_dltensor"}) {
    if (PyCapsule_IsValid(capsule, name) == 0) continue;
    return static_cast<const ManagedTensor*>(PyCapsule_GetPointer(capsule, name));
  }
  return nullptr;
}

Failure not_contiguous() {
  return {Errc::invalid_argument,
          "the memory is not contiguous in row-major order; pass a contiguous copy, or name its "
          "parts in a batch"};
}

/// In a struct format, 'O' is a pointer to an object, unless it is in a field's :name:.
bool holds_objects(const char* format) {
  for (bool in_name = false; format != nullptr && *format != '\0'; ++format) {
    if (*format == ':') in_name = !in_name;
    if (*format == 'O' && !in_name) return true;
  }
  return false;
}

bool get_buffer(PyObject* object, Py_buffer& view, int flags) {
  if (PyObject_GetBuffer(object, &view, flags) == 0) return true;
  PyErr_Clear();
  return false;
}

}  // namespace

PyObject* exporter_of(PyObject* capsule, PyObject* sample, PyObject* samples_capsule) {
  const ManagedTensor* const tensor = managed_tensor(capsule);
  const ManagedTensor* const known = managed_tensor(samples_capsule);
  if (tensor == nullptr || known == nullptr || known->context != sample) return Py_None;
  const bool is_alike = known->deleter != nullptr && tensor->deleter == known->deleter;
  return is_alike ? static_cast<PyObject*>(tensor->context) : Py_None;
}

Memory Memory::of_buffer(PyObject* object) {
  const std::shared_ptr<Py_buffer> view(new Py_buffer{}, [](Py_buffer* held) {
    park_if_exiting([held] { PyBuffer_Release(held); });
    delete held;
  });
  // Some element types, such as bfloat16, have no format to give.
  if (!get_buffer(object, *view, PyBUF_RECORDS_RO) && !get_buffer(object, *view, PyBUF_STRIDES)) {
    throw Failure(Errc::invalid_argument,
                  fmt::format("this {} will not lend its memory; has it been closed or released?",
                              Py_TYPE(object)->tp_name));
  }
  if (PyBuffer_IsContiguous(view.get(), 'C') == 0) throw not_contiguous();
  if (holds_objects(view->format)) {
    throw Failure(Errc::invalid_argument, "the array holds Python objects, not plain data");
  }
  return {{static_cast<std::byte*>(view->buf), static_cast<std::size_t>(view->len)},
          view->readonly != 0,
          view};
}

Memory Memory::of_tensor(PyObject* capsule) {
  if (PyCapsule_IsValid(capsule, "dltensor") == 0) {
    throw Failure(Errc::invalid_argument, "__dlpack__() did not return an unused DLPack capsule");
  }
  const auto& tensor = *static_cast<const Tensor*>(PyCapsule_GetPointer(capsule, "dltensor"));
  std::int64_t elements = 1;
  bool contiguous = true;
  for (auto axis = tensor.dimensions; axis-- > 0; elements *= tensor.shape[axis]) {
    if (tensor.strides == nullptr || tensor.shape[axis] == 1) continue;
    contiguous &= tensor.strides[axis] == elements;
  }
  if (elements == 0) return {};
  if (!contiguous) throw not_contiguous();
  if (tensor.data == nullptr) throw Failure(Errc::invalid_argument, "the tensor has no storage");

  // A capsule that nobody has claimed keeps its tensor alive, and frees it in the end.
  const std::shared_ptr<PyObject> owner(
      Py_NewRef(capsule), [](PyObject* held) { park_if_exiting([held] { Py_DECREF(held); }); });
  const auto size_bits = static_cast<std::size_t>(elements) * tensor.type_bits * tensor.type_lanes;
  return {{tensor.data + tensor.offset_bytes, (size_bits + 7) / 8}, false, owner};
}

Memory Memory::mapped(std::uintptr_t hint, std::size_t size_bytes) {
  void* const start = ::mmap(at(hint, 0).bytes.data(), size_bytes, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) {
    throw Failure(Errc::invalid_argument, fmt::format("cannot allocate {} bytes", size_bytes));
  }
  const auto unmap = [size_bytes](void* mapping) { ::munmap(mapping, size_bytes); };
  return {{static_cast<std::byte*>(start), size_bytes}, false, std::shared_ptr<void>(start, unmap)};
}

Memory Memory::at(std::uintptr_t address, std::size_t size_bytes) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): a number is all that the caller has.
  return {{reinterpret_cast<std::byte*>(address), size_bytes}};
}

Memory Memory::keeping(const Memory& other) const {
  // The second is let go of first, so that this one's finalizer may close what it rests on.
  using Owners = std::pair<std::shared_ptr<const void>, std::shared_ptr<const void>>;
  return {bytes, read_only, std::make_shared<Owners>(owner, other.owner)};
}

std::span<std::byte> Memory::part(std::uint64_t offset, std::uint64_t size_bytes) const {
  if (offset > bytes.size() || size_bytes > bytes.size() - offset) {
    throw Failure(Errc::invalid_argument,
                  fmt::format("{} bytes at offset {} are not inside a local buffer of {} bytes",
                              size_bytes, offset, bytes.size()));
  }
  return bytes.subspan(offset, size_bytes);
}

}  // namespace stile::python
