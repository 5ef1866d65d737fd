// The bytes of a Python object, kept where they are for as long as anyone holds them.
#pragma once

#include <Python.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

namespace stile::python {

struct Axis {
  std::int64_t stride = 0;
  std::int64_t size = 0;
};

/// Copy and destroy it only with the interpreter's lock. Destroying it can run any Python code.
struct Memory {
  std::span<std::byte> bytes;
  bool read_only = false;
  std::shared_ptr<const void> owner;
  std::optional<int> device{};  ///< Once located() has found it on a GPU.

  /// From an object with the buffer protocol, which cannot be resized or closed meanwhile.
  /// With `any_order`, its axes may be permuted.
  [[nodiscard]] static Memory of_buffer(PyObject* object, bool any_order = false);
  /// From what `__dlpack__()` returned. A capsule that cannot say
  /// whether it may be written is read-only, unless `known_writable`.
  [[nodiscard]] static Memory of_tensor(PyObject* capsule, bool any_order, bool known_writable);
  /// The same bytes, and `object` is kept for as long.
  [[nodiscard]] Memory owned_by(PyObject* object) const;
  /// The same, with its `device` if it has one. Its owner is then kept while that may be copying.
  [[nodiscard]] Memory located() const;
  /// The caller answers for it.
  [[nodiscard]] static Memory at(std::uintptr_t address, std::size_t size_bytes);

  /// Asks the kernel, so a bad pointer does no harm.
  [[nodiscard]] bool ends_are_readable() const;
  /// Whether that object lends the first of these bytes.
  [[nodiscard]] bool begins_in(PyObject* object) const;
  /// The same bytes, and `other` is kept for as long. They are read-only if either is.
  [[nodiscard]] Memory keeping(const Memory& other) const;
  /// Throws unless all of the part is inside.
  [[nodiscard]] std::span<std::byte> part(std::uint64_t offset, std::uint64_t size_bytes) const;
};

/// The same bytes, which `ctypes.resize()` cannot free meanwhile.
[[nodiscard]] Memory locked_against_ctypes(Memory memory);

/// Whether of_buffer() is all that it takes to borrow it: it is bytes, a bytearray or a NumPy array
/// of plain data that owns its memory, or a view that keeps one. Subclasses are not.
[[nodiscard]] bool is_plain_buffer(PyObject* object);

/// Throws unless the elements, each `element` units of stride long, leave no gap and do not
/// overlap.
void require_dense(std::vector<Axis> axes, std::int64_t element, bool any_order);

/// The object that a DLPack capsule was made from, borrowed, or None. DLPack does not tell. But if
/// a sample's capsule has the sample as its context, so it is with all that share its deleter.
[[nodiscard]] PyObject* exporter_of(PyObject* capsule, PyObject* sample, PyObject* samples_capsule);

}  // namespace stile::python
