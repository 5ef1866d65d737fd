// Keeps torch from moving a storage's bytes while Stile has them (stile/_storages.py).
#pragma once

#include <Python.h>

#include "memory.hpp"

namespace stile::python {

/// Has no bytes. For as long as any result for this `id` lives, the storage is kept, and its flag
/// `resizable` is off. The flag may be null.
[[nodiscard]] Memory lock_storage(PyObject* storage, std::uintptr_t id, bool* resizable);
[[nodiscard]] bool is_storage_locked(std::uintptr_t id);
/// Turns the flag off for good, as torch does when it gives out a NumPy view.
void fix_storage(std::uintptr_t id, bool* resizable);
/// For a forked child, where no borrower runs. False if there was no lock.
bool unlock_all_storages();

}  // namespace stile::python
