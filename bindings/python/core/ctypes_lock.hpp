// ctypes does not count its exports, so `ctypes.resize()` would free memory that is borrowed.
#pragma once

#include <Python.h>

#include <cstddef>
#include <memory>
#include <span>

namespace stile::python {

/// While this is held, `ctypes.resize()` of an object with any of those bytes raises BufferError.
/// It goes by address, since a pointer or a tensor does not say whose memory it has. Null if ctypes
/// has not been imported. Call and destroy it only with the interpreter's lock.
[[nodiscard]] std::shared_ptr<const void> lock_ctypes_size(std::span<const std::byte> bytes);

}  // namespace stile::python
