#include <array>
#include <map>
#include <string_view>

#include "bind_nixl.hpp"
#include "bind_weights.hpp"
#include "bindings.hpp"
#include "thread.hpp"

namespace stile::python {
namespace {

/// By code. They are never let go, since errors are raised to the very end of an exit.
std::array<PyObject*, kErrorCodes> error_classes{};

void set_error_classes(const py::dict& by_name, const py::object& otherwise) {
  for (std::size_t code = 0; code < kErrorCodes; ++code) {
    const std::string_view text = name(static_cast<Errc>(code));
    error_classes[code] = by_name.attr("get")(text, otherwise).release().ptr();
  }
}

PyObject* class_of(const Error& error) {
  return error_classes[static_cast<std::size_t>(error.code())];
}

template <typename Make>
py::object made_by(const Make& make) {
  PyObject* made = nullptr;
  park_if_exiting([&] { made = make(); });
  if (made == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(made);
}

/// pybind11 lists every object by its address, and crashes if it has no memory to. Nothing here
/// needs to find an object again, so none is listed: it is told that each is already.
///
/// For the same reason a class that a shared_ptr holds is made by a function that returns one.
void list_no_instances(const py::module_& module) {
  using py::detail::instance;
  using py::detail::type_info;
  static auto& initializers = *new std::map<const type_info*, void (*)(instance*, const void*)>;
  for (const auto& [name, value] : py::dict(module.attr("__dict__"))) {
    if (PyType_Check(value.ptr()) == 0) continue;
    type_info* const type = py::detail::get_type_info(reinterpret_cast<PyTypeObject*>(value.ptr()));
    if (type == nullptr || !initializers.emplace(type, type->init_instance).second) continue;
    type->init_instance = [](instance* self, const void* holder) {
      py::detail::value_and_holder slot = self->get_value_and_holder();
      slot.set_instance_registered(true);
      initializers.at(py::detail::get_type_info(Py_TYPE(self)))(self, holder);
      slot.set_instance_registered(false);
    };
  }
}

using AnyFunction = void (*)();
/// pybind11 has one for all functions. Its calling convention depends on the version.
AnyFunction dispatch = nullptr;

template <typename... Arguments>
PyObject* dispatch_with_storage(PyObject* self, Arguments... arguments) {
  if (!claim_thread_storage()) return PyErr_NoMemory();
  return reinterpret_cast<PyObject* (*)(PyObject*, Arguments...)>(dispatch)(self, arguments...);
}

/// A thread that has no memory for its storage must not come to throw an exception.
void claim_storage_before_calls(const py::handle& scope) {
  const auto guard = [](const py::handle& function) {
    if (PyCFunction_Check(function.ptr()) == 0) return;
    PyMethodDef& entry = *reinterpret_cast<PyCFunctionObject*>(function.ptr())->m_ml;
    if (reinterpret_cast<AnyFunction>(entry.ml_meth) != dispatch) return;
    const auto by_tuple = &dispatch_with_storage<PyObject*, PyObject*>;
    const auto by_vector = &dispatch_with_storage<PyObject* const*, Py_ssize_t, PyObject*>;
    entry.ml_meth = reinterpret_cast<PyCFunction>((entry.ml_flags & METH_FASTCALL) != 0
                                                      ? reinterpret_cast<AnyFunction>(by_vector)
                                                      : reinterpret_cast<AnyFunction>(by_tuple));
  };
  for (const auto& [name, value] : py::dict(scope.attr("__dict__"))) {
    if (PyType_Check(value.ptr()) != 0) {
      claim_storage_before_calls(value);
      continue;
    }
    guard(value);
    for (const char* part : {"__func__", "fget", "fset"})
      guard(py::getattr(value, part, py::none()));
  }
}

/// Has `call` made with each new instance of the first class, or of its subclasses, which follow.
/// Audit events come before the object exists, and threads disturb counts of references.
void after_new(const py::list& classes, py::object call) {
  static const newfunc make = reinterpret_cast<PyTypeObject*>(classes[0].ptr())->tp_new;
  static PyObject* callable = nullptr;
  callable = call.release().ptr();
  for (const py::handle each : classes) {
    newfunc& slot = reinterpret_cast<PyTypeObject*>(each.ptr())->tp_new;
    if (slot != make) continue;  // Its own __new__ calls its base's.
    slot = [](PyTypeObject* type, PyObject* arguments, PyObject* keywords) {
      PyObject* made = make(type, arguments, keywords);
      if (made == nullptr || Py_IsInitialized() == 0) return made;
      PyObject* const result = PyObject_CallOneArg(callable, made);
      Py_DecRef(result == nullptr ? std::exchange(made, nullptr) : result);
      return made;
    };
  }
}

/// An `__enter__` that returns its object, and at which no signal handler can raise.
py::object make_enter() {
  static PyMethodDef definition{
      "__enter__", [](PyObject* /*module*/, PyObject* self) { return Py_NewRef(self); }, METH_O,
      nullptr};
  const py::object function = made_by([] { return PyCFunction_New(&definition, nullptr); });
  return made_by([&] { return PyInstanceMethod_New(function.ptr()); });
}

/// A `__del__` that calls `_finalize()`, and again if that raises. One that is written in Python
/// can have a signal handler raise at its first step, and then never runs.
py::object make_finalizer() {
  static PyMethodDef definition{
      "__del__",
      [](PyObject* /*module*/, PyObject* self) {
        constexpr int kMostTries = 16;
        PyObject* result = nullptr;
        for (int tries = 1;; ++tries) {
          park_if_exiting([&] { result = PyObject_CallMethod(self, "_finalize", nullptr); });
          if (result != nullptr || tries == kMostTries) return result;
          auto* const where = reinterpret_cast<PyObject*>(Py_TYPE(self));
          park_if_exiting([&] { tries == 1 ? PyErr_WriteUnraisable(where) : PyErr_Clear(); });
        }
      },
      METH_O, nullptr};
  const py::object function = made_by([] { return PyCFunction_New(&definition, nullptr); });
  return made_by([&] { return PyInstanceMethod_New(function.ptr()); });
}

/// Has `call` made before each `os.exec*`, which fails if that raises. An audit hook that was
/// written in Python would slow down every `id()` and `open()` of the program.
void before_exec(py::object call) {
  static PyInterpreterState* const ours = PyInterpreterState_Get();
  const auto hook = [](const char* event, PyObject* /*arguments*/, void* callable) {
    if (std::string_view(event) != "os.exec" || PyInterpreterState_Get() != ours) return 0;
    PyObject* result = nullptr;
    park_if_exiting([&] { result = PyObject_CallNoArgs(static_cast<PyObject*>(callable)); });
    Py_XDECREF(result);
    return result == nullptr ? -1 : 0;
  };
  if (PySys_AddAuditHook(hook, call.release().ptr()) != 0) throw py::error_already_set();
}

/// Has `call` made after each `faulthandler.enable()` and `disable()`, even by whoever has imported
/// them already. Each installs signal handlers over any that there were.
void after_faulthandler_changes(py::object call) {
  static PyInterpreterState* const ours = PyInterpreterState_Get();
  static PyObject* callable = nullptr;
  callable = call.release().ptr();
  static constexpr auto kFollow = [](PyObject* outcome) {
    if (outcome == nullptr || Py_IsInitialized() == 0 || PyInterpreterState_Get() != ours)
      return outcome;
    PyObject* result = nullptr;
    park_if_exiting([&] { result = PyObject_CallNoArgs(callable); });
    Py_DecRef(result == nullptr ? std::exchange(outcome, nullptr) : result);
    return outcome;
  };
  const auto entry_of = [](const char* name, int flags) -> PyMethodDef* {
    const py::object function = py::module_::import("faulthandler").attr(name);
    if (PyCFunction_Check(function.ptr()) == 0) return nullptr;
    PyMethodDef* const entry = reinterpret_cast<PyCFunctionObject*>(function.ptr())->m_ml;
    return entry->ml_flags == flags ? entry : nullptr;
  };
  if (PyMethodDef* const entry = entry_of("disable", METH_NOARGS)) {
    static const PyCFunction disable = entry->ml_meth;
    entry->ml_meth = [](PyObject* module, PyObject* unused) {
      return kFollow(disable(module, unused));
    };
  }
  if (PyMethodDef* const entry = entry_of("enable", METH_VARARGS | METH_KEYWORDS)) {
    using Any = void (*)();  // The one type through which a function may be cast without a warning.
    static const auto enable =
        reinterpret_cast<PyCFunctionWithKeywords>(reinterpret_cast<Any>(entry->ml_meth));
    const PyCFunctionWithKeywords wrapper = [](PyObject* module, PyObject* given, PyObject* named) {
      return kFollow(enable(module, given, named));
    };
    entry->ml_meth = reinterpret_cast<PyCFunction>(reinterpret_cast<Any>(wrapper));
  }
}

}  // namespace

py::str to_text(std::string_view bytes) {
  const auto size = static_cast<Py_ssize_t>(bytes.size());
  return made_by([&] { return PyUnicode_DecodeUTF8(bytes.data(), size, "backslashreplace"); });
}

py::object to_exception(const std::optional<Error>& error) {
  if (!error) return py::none();
  const py::str message = to_text(error->message());
  return made_by([&] { return PyObject_CallOneArg(class_of(*error), message.ptr()); });
}

}  // namespace stile::python

PYBIND11_MODULE(_core, module) {
  using namespace stile::python;
  module.attr("VERSION") = STILE_VERSION;

  module.def("after_new", &after_new);
  module.attr("enter") = make_enter();
  module.attr("finalizer") = make_finalizer();
  module.def("set_error_classes", &set_error_classes);
  module.def("before_exec", &before_exec);
  module.def("after_faulthandler_changes", &after_faulthandler_changes);
  py::register_local_exception_translator([](std::exception_ptr thrown) {
    try {
      std::rethrow_exception(std::move(thrown));
    } catch (const Failure& failure) {
      const py::object exception = to_exception(failure.error());
      park_if_exiting([&] { PyErr_SetObject(class_of(failure.error()), exception.ptr()); });
    }
  });

  bind_values(module);
  bind_node(module);
  bind_endpoint(module);
  bind_notifications(module);
  bind_grants(module);
  bind_regions(module);
  bind_transfers(module);
  bind_inbox(module);
  bind_outbox(module);
  bind_weights(module);
  bind_intake(module);
  bind_services(module);
  bind_mooncake(module);
  bind_nixl(module);
  list_no_instances(module);
  dispatch = reinterpret_cast<AnyFunction>(PyCFunction_GetFunction(module.attr("new_alarm").ptr()));
  claim_storage_before_calls(module);
}
