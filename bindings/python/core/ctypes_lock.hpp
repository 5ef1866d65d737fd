// ctypes does not count its exports, so `ctypes.resize()` would free memory that is borrowed.
#pragma once

#include <Python.h>

#include <memory>

namespace stile::python {

/// While this is held, `ctypes.resize()` of that object raises BufferError. Null if it is no object
/// of ctypes. Call and destroy it only with the interpreter's lock.
[[nodiscard]] std::shared_ptr<const void> lock_ctypes_size(PyObject* object);

}  // namespace stile::python
