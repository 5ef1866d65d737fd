#include "ctypes_lock.hpp"

#include <algorithm>
#include <cstdint>
#include <list>
#include <string_view>
#include <utility>

namespace stile::python {
namespace {

/// It is never destroyed, since memory is given back to the very end of an exit.
std::list<std::span<const std::byte>>& locked() {
  static auto* const ranges = new std::list<std::span<const std::byte>>();
  return *ranges;
}

bool is_of_ctypes(PyObject* object) {
  for (const PyTypeObject* type = Py_TYPE(object); type != nullptr; type = type->tp_base) {
    if (std::string_view(type->tp_name) == "_ctypes._CData") return true;
  }
  return false;
}

bool has_a_locked_byte(PyObject* object) {
  Py_buffer view{};
  if (!is_of_ctypes(object)) return false;
  if (PyObject_GetBuffer(object, &view, PyBUF_FULL_RO) != 0) {
    PyErr_Clear();
    return false;
  }
  const auto begin = reinterpret_cast<std::uintptr_t>(view.buf);
  const auto end = begin + static_cast<std::uintptr_t>(view.len);
  PyBuffer_Release(&view);
  return std::ranges::any_of(locked(), [&](std::span<const std::byte> range) {
    const auto first = reinterpret_cast<std::uintptr_t>(range.data());
    return first < end && begin < first + range.size();
  });
}

/// In place, so that it holds for whoever has imported the function already. False if it cannot be,
/// as when ctypes has not been imported, and so owns no memory.
bool guard_resize() {
  static PyInterpreterState* const ours = PyInterpreterState_Get();
  static PyCFunction resize = nullptr;
  if (resize != nullptr) return true;
  PyObject* const modules = PySys_GetObject("modules");
  PyObject* const ctypes = modules == nullptr ? nullptr : PyDict_GetItemString(modules, "_ctypes");
  if (ctypes == nullptr || PyModule_Check(ctypes) == 0) return false;
  PyObject* const function = PyDict_GetItemString(PyModule_GetDict(ctypes), "resize");
  if (function == nullptr || PyCFunction_Check(function) == 0) return false;
  PyMethodDef& entry = *reinterpret_cast<PyCFunctionObject*>(function)->m_ml;
  if (entry.ml_flags != METH_VARARGS) return false;
  resize = std::exchange(entry.ml_meth, [](PyObject* module, PyObject* arguments) -> PyObject* {
    if (PyInterpreterState_Get() != ours || PyTuple_Size(arguments) == 0 ||
        !has_a_locked_byte(PyTuple_GetItem(arguments, 0))) {
      return resize(module, arguments);
    }
    PyErr_SetString(PyExc_BufferError, "Stile is using this memory, so it cannot be resized yet");
    return nullptr;
  });
  return true;
}

}  // namespace

std::shared_ptr<const void> lock_ctypes_size(std::span<const std::byte> bytes) {
  if (bytes.empty() || !guard_resize()) return nullptr;
  const auto entry = locked().insert(locked().end(), bytes);
  return {bytes.data(), [entry](const void* /*first*/) { locked().erase(entry); }};
}

}  // namespace stile::python
