#include <array>

#include "bindings.hpp"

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

  module.def("set_error_classes", &set_error_classes);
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
  bind_regions(module);
  bind_services(module);
  bind_mooncake(module);
}
