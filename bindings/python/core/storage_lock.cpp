// This is not in Python, where another thread or a signal handler could come between the end of
// one lock and the undoing of what it did.
#include "storage_lock.hpp"

#include <pybind11/pybind11.h>

#include <map>
#include <utility>

#include "interpreter.hpp"

namespace stile::python {
namespace {

namespace py = pybind11;

class StorageLock;

/// Under the interpreter's lock, and never destroyed.
std::map<std::uintptr_t, std::weak_ptr<StorageLock>>& locks() {
  static auto& all = *new std::map<std::uintptr_t, std::weak_ptr<StorageLock>>;
  return all;
}

class StorageLock {
 public:
  StorageLock(PyObject* storage, std::uintptr_t id, bool* resizable)
      : storage_(Py_NewRef(storage)),
        id_(id),
        turned_off_(resizable != nullptr && std::exchange(*resizable, false) ? resizable
                                                                             : nullptr) {}
  StorageLock(const StorageLock&) = delete;
  StorageLock& operator=(const StorageLock&) = delete;

  ~StorageLock() {
    const py::error_scope pending;
    undo();
    park_if_exiting([this] { Py_DECREF(storage_); });
  }

  void undo() {
    if (std::exchange(is_undone_, true)) return;
    locks().erase(id_);
    if (turned_off_ != nullptr) *turned_off_ = true;
  }

  void leave_turned_off() { turned_off_ = nullptr; }

 private:
  PyObject* const storage_;
  const std::uintptr_t id_;
  bool* turned_off_;
  bool is_undone_ = false;
};

}  // namespace

Memory lock_storage(PyObject* storage, std::uintptr_t id, bool* resizable) {
  if (is_storage_locked(id)) return {.owner = locks().at(id).lock()};
  auto lock = std::make_shared<StorageLock>(storage, id, resizable);
  locks().emplace(id, lock);
  return {.owner = std::move(lock)};
}

bool is_storage_locked(std::uintptr_t id) {
  return locks().contains(id);
}

void fix_storage(std::uintptr_t id, bool* resizable) {
  if (is_storage_locked(id)) locks().at(id).lock()->leave_turned_off();
  *resizable = false;
}

bool unlock_all_storages() {
  const bool had_any = !locks().empty();
  while (!locks().empty()) locks().begin()->second.lock()->undo();
  return had_any;
}

}  // namespace stile::python
