// What runs beside a node, on threads of its own.
#include <pybind11/stl/filesystem.h>

#include "bindings.hpp"
#include "stile/control.hpp"

namespace stile::python {
namespace {

/// Keeps the node in place for as long as the server refers to it.
template <typename Server>
struct Beside {
  std::shared_ptr<Node> node;
  Server server;
};

template <typename Server>
using Service = Owned<Beside<Server>>;

template <typename Server>
py::class_<Service<Server>> bind_service(py::module_& module, const char* name) {
  return py::class_<Service<Server>>(module, name).def("close", [](Service<Server>& self) {
    auto closing = self.close();
    const Unlocked unlocked;
    closing.reset();
  });
}

}  // namespace

void bind_services(py::module_& module) {
  bind_service<ControlServer>(module, "ControlServer")
      .def(py::init([](const OwnedNode& node, const std::filesystem::path& socket) {
        return Service<ControlServer>(
            "control server",
            Beside<ControlServer>{node.node().share(),
                                  must(ControlServer::start(*node.node(), socket))});
      }));
}

}  // namespace stile::python
