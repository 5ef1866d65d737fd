// This is not in Python, where another thread or a signal handler could come between the end of
// one lock and the undoing of what it did.
#include "storage_lock.hpp"

#include <pybind11/pybind11.h>

#include <bit>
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

PyCFunctionWithKeywords own_numpy = nullptr;
PyTypeObject* tensor_type = nullptr;
std::size_t flag_offset = 0;

// These two hold nothing that has a destructor, since Python may end a thread inside any call.

/// False if an exception is set. An override's result, which may be anything, has no such base.
bool fix_storage_of(PyObject* view) {
  PyObject* const base = PyObject_GetAttrString(view, "base");
  if (base == nullptr || PyObject_TypeCheck(base, tensor_type) == 0) {
    PyErr_Clear();
    Py_XDECREF(base);
    return true;
  }
  PyObject* const storage = PyObject_CallMethod(base, "untyped_storage", nullptr);
  PyObject* const number = storage != nullptr ? PyObject_GetAttrString(storage, "_cdata") : nullptr;
  void* const address = number != nullptr ? PyLong_AsVoidPtr(number) : nullptr;
  if (address != nullptr) {
    const auto id = reinterpret_cast<std::uintptr_t>(address);
    if (is_storage_locked(id)) locks().at(id).lock()->leave_turned_off();
    static_cast<bool*>(address)[flag_offset] = false;
  }
  for (PyObject* const each : {number, storage, base}) Py_XDECREF(each);
  return PyErr_Occurred() == nullptr;
}

PyObject* watched_numpy(PyObject* tensor, PyObject* arguments, PyObject* keywords) {
  PyObject* view = own_numpy(tensor, arguments, keywords);
  if (view != nullptr && !fix_storage_of(view)) Py_CLEAR(view);
  return view;
}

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

// The method stays the same object, and gains no frame of Python's. Subclasses and modes know it by
// its identity, and torch's compiler would compile such a frame.
void watch_views(PyObject* numpy, std::size_t offset) {
  if (own_numpy != nullptr || !Py_IS_TYPE(numpy, &PyMethodDescr_Type)) return;
  PyMethodDef& method = *reinterpret_cast<PyMethodDescrObject*>(numpy)->d_method;
  if (method.ml_flags != (METH_VARARGS | METH_KEYWORDS)) return;  // Before torch 1.13.
  tensor_type = PyDescr_TYPE(numpy);
  flag_offset = offset;
  own_numpy = std::bit_cast<PyCFunctionWithKeywords>(
      std::exchange(method.ml_meth, std::bit_cast<PyCFunction>(&watched_numpy)));
}

bool unlock_all_storages() {
  const bool had_any = !locks().empty();
  while (!locks().empty()) locks().begin()->second.lock()->undo();
  return had_any;
}

}  // namespace stile::python
