// The bytes of a Python object, kept where they are for as long as anyone holds them.
#pragma once

#include <Python.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

namespace stile::python {

/// Copy and destroy it only with the interpreter's lock. Destroying it can run any Python code.
struct Memory {
  std::span<std::byte> bytes;
  bool read_only = false;
  std::shared_ptr<const void> owner;

  /// From an object with the buffer protocol, which cannot be resized or closed meanwhile.
  [[nodiscard]] static Memory of_buffer(PyObject* object);
  /// From what `__dlpack__()` returned for a tensor in host memory.
  [[nodiscard]] static Memory of_tensor(PyObject* capsule);
  /// New, and zeroed. It is at `hint` if that is free.
  [[nodiscard]] static Memory mapped(std::uintptr_t hint, std::size_t size_bytes);
  /// The caller answers for it.
  [[nodiscard]] static Memory at(std::uintptr_t address, std::size_t size_bytes);

  /// The same bytes, and `other` is kept for as long.
  [[nodiscard]] Memory keeping(const Memory& other) const;
  /// Throws unless all of the part is inside.
  [[nodiscard]] std::span<std::byte> part(std::uint64_t offset, std::uint64_t size_bytes) const;
};

/// The object that a DLPack capsule was made from, borrowed, or None. DLPack does not tell. But if
/// a sample's capsule has the sample as its context, so it is with all that share its deleter.
[[nodiscard]] PyObject* exporter_of(PyObject* capsule, PyObject* sample, PyObject* samples_capsule);

}  // namespace stile::python
