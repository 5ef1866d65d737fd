#include "ctypes_lock.hpp"

#include <string_view>
#include <unordered_set>
#include <utility>

namespace stile::python {
namespace {

/// It is never destroyed, since memory is given back to the very end of an exit.
std::unordered_multiset<const void*>& locked() {
  static auto* const objects = new std::unordered_multiset<const void*>();
  return *objects;
}

bool is_of_ctypes(PyObject* object) {
  for (const PyTypeObject* type = Py_TYPE(object); type != nullptr; type = type->tp_base) {
    if (std::string_view(type->tp_name) == "_ctypes._CData") return true;
  }
  return false;
}

/// In place, so that it holds for whoever has imported the function already.
void guard_resize() {
  static PyInterpreterState* const ours = PyInterpreterState_Get();
  static PyCFunction resize = nullptr;
  if (resize != nullptr) return;
  PyObject* const modules = PySys_GetObject("modules");
  PyObject* const ctypes = modules == nullptr ? nullptr : PyDict_GetItemString(modules, "_ctypes");
  if (ctypes == nullptr || PyModule_Check(ctypes) == 0) return;
  PyObject* const function = PyDict_GetItemString(PyModule_GetDict(ctypes), "resize");
  if (function == nullptr || PyCFunction_Check(function) == 0) return;
  PyMethodDef& entry = *reinterpret_cast<PyCFunctionObject*>(function)->m_ml;
  if (entry.ml_flags != METH_VARARGS) return;
  resize = std::exchange(entry.ml_meth, [](PyObject* module, PyObject* arguments) -> PyObject* {
    if (PyInterpreterState_Get() != ours || PyTuple_Size(arguments) == 0 ||
        !locked().contains(PyTuple_GetItem(arguments, 0))) {
      return resize(module, arguments);
    }
    PyErr_SetString(PyExc_BufferError, "Stile is using this memory, so it cannot be resized yet");
    return nullptr;
  });
}

}  // namespace

std::shared_ptr<const void> lock_ctypes_size(PyObject* object) {
  if (!is_of_ctypes(object)) return nullptr;
  guard_resize();
  locked().insert(object);
  return {object, [](const void* held) { locked().erase(locked().find(held)); }};
}

}  // namespace stile::python
