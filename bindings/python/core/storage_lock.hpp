// Keeps torch from moving a storage's bytes while Stile has them (stile/_storages.py).
#pragma once

#include <Python.h>

#include "memory.hpp"

namespace stile::python {

/// Has no bytes. For as long as any result for this storage lives, its flag `resizable` is off, and
/// it has the `attributes` (a dict) that the first was given. The flag may be null.
[[nodiscard]] Memory lock_storage(PyObject* storage, bool* resizable, PyObject* attributes);

}  // namespace stile::python
