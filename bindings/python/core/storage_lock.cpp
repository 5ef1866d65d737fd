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
std::map<PyObject*, std::weak_ptr<StorageLock>>& locks() {
  static auto& all = *new std::map<PyObject*, std::weak_ptr<StorageLock>>;
  return all;
}

class StorageLock {
 public:
  StorageLock(PyObject* storage, bool* resizable, PyObject* attributes)
      : storage_(Py_NewRef(storage)),
        attributes_(Py_NewRef(attributes)),
        turned_off_(resizable != nullptr && std::exchange(*resizable, false) ? resizable
                                                                             : nullptr) {}
  StorageLock(const StorageLock&) = delete;
  StorageLock& operator=(const StorageLock&) = delete;

  ~StorageLock() {
    const py::error_scope pending;
    locks().erase(storage_);
    if (turned_off_ != nullptr) *turned_off_ = true;
    PyObject* name = nullptr;
    for (Py_ssize_t at = 0; PyDict_Next(attributes_, &at, &name, nullptr) != 0;) {
      if (PyObject_GenericSetAttr(storage_, name, nullptr) != 0) PyErr_Clear();
    }
    park_if_exiting([this] {
      Py_DECREF(attributes_);
      Py_DECREF(storage_);
    });
  }

 private:
  PyObject* const storage_;
  PyObject* const attributes_;
  bool* const turned_off_;
};

}  // namespace

Memory lock_storage(PyObject* storage, bool* resizable, PyObject* attributes) {
  std::weak_ptr<StorageLock>& known = locks()[storage];
  if (auto lock = known.lock()) return {.owner = std::move(lock)};
  const auto lock = std::make_shared<StorageLock>(storage, resizable, attributes);
  known = lock;
  for (const auto& [name, value] : py::reinterpret_borrow<py::dict>(attributes)) {
    if (PyObject_GenericSetAttr(storage, name.ptr(), value.ptr()) != 0)
      throw py::error_already_set();
  }
  return {.owner = lock};
}

}  // namespace stile::python
