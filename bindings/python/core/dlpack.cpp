// Memory from DLPack's capsules, of version 1 and from before there were versions.
#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "failure.hpp"
#include "interpreter.hpp"
#include "memory.hpp"

namespace stile::python {
namespace {

// These three are laid out as the DLPack standard says.
struct Tensor {
  std::byte* data;
  std::int32_t device_type;
  std::int32_t device_index;
  std::int32_t dimensions;
  std::uint8_t type;
  std::uint8_t type_bits;
  std::uint16_t type_lanes;
  const std::int64_t* shape;
  const std::int64_t* strides;  ///< In elements. Null for row-major order.
  std::uint64_t offset_bytes;
};

struct Unversioned {
  Tensor tensor;
  void* context;
  void* deleter;
};

struct Versioned {
  static constexpr std::uint64_t kReadOnly = 1;
  static constexpr std::uint64_t kCopied = 2;
  static constexpr std::uint64_t kPaddedToBytes = 4;

  std::uint32_t major;
  std::uint32_t minor;
  void* context;
  void* deleter;
  std::uint64_t flags;
  Tensor tensor;
};

/// What either kind of capsule says.
struct Contents {
  const Tensor* tensor;
  void* context;  ///< Its meaning is the maker's own.
  void* deleter;
  std::optional<std::uint64_t> flags;
};

/// The second name of each is that of the capsule which an array from `np.from_dlpack` has as base.
std::optional<Contents> contents_of(PyObject* capsule) {
  for (const char* name : {"dltensor", "numpy_dltensor"}) {
    if (PyCapsule_IsValid(capsule, name) == 0) continue;
    const auto& it = *static_cast<const Unversioned*>(PyCapsule_GetPointer(capsule, name));
    return Contents{&it.tensor, it.context, it.deleter, std::nullopt};
  }
  for (const char* name : {"dltensor_versioned", "numpy_dltensor_versioned"}) {
    if (PyCapsule_IsValid(capsule, name) == 0) continue;
    const auto& it = *static_cast<const Versioned*>(PyCapsule_GetPointer(capsule, name));
    if (it.major == 1) return Contents{&it.tensor, it.context, it.deleter, it.flags};
  }
  return std::nullopt;
}

}  // namespace

PyObject* exporter_of(PyObject* capsule, PyObject* sample, PyObject* samples_capsule) {
  const auto tensor = contents_of(capsule);
  const auto known = contents_of(samples_capsule);
  if (!tensor || !known || known->context != sample) return Py_None;
  const bool is_alike = known->deleter != nullptr && tensor->deleter == known->deleter;
  return is_alike ? static_cast<PyObject*>(tensor->context) : Py_None;
}

Memory Memory::of_tensor(PyObject* capsule, bool any_order, bool known_writable) {
  const auto contents = contents_of(capsule);
  if (!contents) {
    throw Failure(Errc::invalid_argument,
                  "__dlpack__() did not return an unused capsule of DLPack 1 or earlier");
  }
  const Tensor& tensor = *contents->tensor;
  std::size_t elements = 1;
  std::vector<Axis> axes;
  for (std::int32_t axis = 0; axis < tensor.dimensions; ++axis) {
    elements *= tensor.shape[axis];
    if (tensor.strides != nullptr) axes.push_back({tensor.strides[axis], tensor.shape[axis]});
  }
  if (elements == 0) return {};
  require_dense(std::move(axes), 1, any_order);
  if (tensor.data == nullptr) throw Failure(Errc::invalid_argument, "the tensor has no storage");

  const std::uint64_t flags = contents->flags.value_or(known_writable ? 0 : Versioned::kReadOnly);
  std::size_t element_bits = std::size_t{tensor.type_bits} * tensor.type_lanes;
  if ((flags & Versioned::kPaddedToBytes) != 0) element_bits = (element_bits + 7) / 8 * 8;
  // What was written to a copy would be lost.
  const bool read_only = (flags & (Versioned::kReadOnly | Versioned::kCopied)) != 0;
  const std::span bytes(tensor.data + tensor.offset_bytes, (elements * element_bits + 7) / 8);
  // A capsule that nobody has claimed keeps its tensor alive, and frees it in the end.
  return locked_against_ctypes(Memory{bytes, read_only}.owned_by(capsule));
}

}  // namespace stile::python
