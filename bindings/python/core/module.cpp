#include "bindings.hpp"

namespace stile::python {

py::str to_text(std::string_view bytes) {
  return py::bytes(bytes).attr("decode")("utf-8", "backslashreplace");
}

py::object to_exception(const std::optional<Error>& error) {
  if (!error) return py::none();
  return py::module_::import("stile._errors")
      .attr("from_code")(name(error->code()), to_text(error->message()));
}

}  // namespace stile::python

PYBIND11_MODULE(_core, module) {
  using namespace stile::python;
  module.attr("VERSION") = STILE_VERSION;

  py::register_local_exception_translator([](std::exception_ptr thrown) {
    try {
      std::rethrow_exception(std::move(thrown));
    } catch (const Failure& failure) {
      const py::object exception = to_exception(failure.error());
      PyErr_SetObject(exception.get_type().ptr(), exception.ptr());
    }
  });

  bind_values(module);
  bind_node(module);
  bind_endpoint(module);
  bind_regions(module);
  bind_services(module);
}
