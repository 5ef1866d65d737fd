// Keeps torch from moving a storage's bytes while Stile has them (stile/_storages.py).
#pragma once

#include <Python.h>

#include "memory.hpp"

namespace stile::python {

/// Has no bytes. For as long as any result for this `id` lives, the storage is kept, and its flag
/// `resizable` is off. The flag may be null.
[[nodiscard]] Memory lock_storage(PyObject* storage, std::uintptr_t id, bool* resizable);
[[nodiscard]] bool is_storage_locked(std::uintptr_t id);
/// torch turns that flag off for good when it gives out a NumPy view, which a lock must not undo
/// and cannot see. So `numpy`, the method of its C class, tells the locks from now on. The flag is
/// `offset` bytes from a storage's id. Only the first call counts.
void watch_views(PyObject* numpy, std::size_t offset);
/// For a forked child, where no borrower runs. False if there was no lock.
bool unlock_all_storages();

}  // namespace stile::python
