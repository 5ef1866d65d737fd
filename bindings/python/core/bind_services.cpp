// What runs beside a node, on threads of its own.
#include <pybind11/stl/filesystem.h>

#include "bindings.hpp"
#include "interruptibly.hpp"
#include "stile/control.hpp"
#include "stile/lane_log.hpp"
#include "stile/metrics.hpp"
#include "stile/monitoring.hpp"
#include "stile/registry.hpp"
#include "stream.hpp"

namespace stile::python {
namespace {

using Path = std::filesystem::path;

/// Keeps the node in place for as long as the server refers to it.
template <typename Server>
struct Beside {
  std::shared_ptr<Node> node;
  Server server;
};

template <typename Server>
using Service = Owned<Beside<Server>>;

template <typename Server>
Service<Server> beside(const OwnedNode& node, const char* noun, Server server) {
  return Service<Server>(noun, Beside<Server>{node.node().share(), std::move(server)});
}

template <typename Server>
py::class_<Service<Server>> bind_service(py::module_& module, const char* name) {
  return py::class_<Service<Server>>(module, name).def("close", [](Service<Server>& self) {
    auto closing = self.close();
    const Unlocked unlocked;
    closing.reset();
  });
}

Owned<Registry> open_registry(const std::vector<std::string>& endpoints, const std::string& prefix,
                              std::uint32_t lease_s, std::uint32_t timeout_ms, const Path& ca_file,
                              const Path& cert_file, const Path& key_file) {
  return Owned<Registry>("registry",
                         must(Registry::open({.endpoints = endpoints,
                                              .prefix = prefix,
                                              .lease = std::chrono::seconds(lease_s),
                                              .timeout = std::chrono::milliseconds(timeout_ms),
                                              .ca_file = ca_file,
                                              .cert_file = cert_file,
                                              .key_file = key_file})));
}

Service<NameClaim> claim(const Owned<Registry>& self, OwnedNode& owner, const std::string& name) {
  auto call = [&, node = owner.lend()](const Registry& registry) {
    return registry.claim(*node, name);
  };
  return beside(owner, "claim", interruptibly(self, std::move(call), owner.closing()));
}

std::pair<Owned<Stream>, std::string> connect(const Owned<Registry>& self, OwnedNode& owner,
                                              const std::string& name, double seconds) {
  Owned<Stream> stream(
      "endpoint",
      [&](const CompletionQueue& completions) {
        auto call = [&, node = owner.lend()](const Registry& registry) {
          return registry.connect(*node, name, from_seconds(seconds), completions);
        };
        return interruptibly(self, std::move(call), owner.closing());
      },
      owner.bell().share());
  std::string peer = stream->peer().to_string();
  return {std::move(stream), std::move(peer)};
}

void bind_registry(py::module_& module) {
  bind_service<NameClaim>(module, "NameClaim").def("error", [](const Service<NameClaim>& self) {
    const Status status = self->server.status();
    return status ? py::none() : to_exception(status.error());
  });

  py::class_<Owned<Registry>>(module, "Registry")
      .def(py::init(&open_registry))
      .def("claim", &claim)
      .def("connect", &connect)
      .def("find",
           [](const Owned<Registry>& self, const std::string& name) {
             const auto call = [&](const Registry& registry) { return registry.find(name); };
             return interruptibly(self, call).to_string();
           })
      .def("wait_for",
           [](const Owned<Registry>& self, const std::string& name, double seconds) {
             const auto call = [&](const Registry& registry) {
               return registry.wait_for(name, from_seconds(seconds));
             };
             return interruptibly(self, call).to_string();
           })
      .def("list", [](const Owned<Registry>& self) {
        const auto call = [](const Registry& registry) { return registry.list(); };
        std::map<std::string, std::string> names;
        for (const auto& [name, address] : interruptibly(self, call)) {
          names[name] = address.to_string();
        }
        return names;
      });
}

void bind_metrics(py::module_& module) {
  module.def("metrics_text",
             [](const OwnedNode& node) { return MetricsServer::text(*node.node()); });
  bind_service<MetricsServer>(module, "MetricsServer")
      .def(py::init([](const OwnedNode& node, std::string_view listen) {
        return beside(node, "metrics server", must(MetricsServer::start(*node.node(), listen)));
      }))
      .def("address",
           [](const Service<MetricsServer>& self) { return self->server.address().to_string(); });
}

py::tuple take_changes(const Service<LaneWatch>& self, double seconds) {
  const LaneWatch::Batch batch = [watch = self->server, seconds] {
    const Unlocked unlocked;
    return watch.wait(from_seconds(seconds));
  }();
  py::list changes;
  for (const LaneChange& change : batch.changes) {
    const std::chrono::duration<double> at = change.at.time_since_epoch();
    changes.append(py::make_tuple(name(change.event), change.lane, change.inbound,
                                  change.peer.to_string(), change.generation,
                                  to_text(change.reason), at.count()));
  }
  return py::make_tuple(changes, batch.missed);
}

void bind_lane_news(py::module_& module) {
  bind_service<LaneWatch>(module, "LaneWatch")
      .def(py::init([](const OwnedNode& node, bool routine) {
        return beside(node, "watch", node.node()->watch_lanes(routine));
      }))
      .def("wait", &take_changes);
  bind_service<LaneLog>(module, "LaneLog")
      .def(py::init([](const OwnedNode& node, std::uint8_t level) {
        return beside(node, "log", must(LaneLog::start(*node.node(), {.level = LogLevel{level}})));
      }));
}

}  // namespace

void bind_services(py::module_& module) {
  bind_registry(module);
  bind_metrics(module);
  bind_lane_news(module);

  bind_service<ControlServer>(module, "ControlServer")
      .def(py::init([](const OwnedNode& node, const Path& socket) {
        return beside(node, "control server", must(ControlServer::start(*node.node(), socket)));
      }));
  bind_service<Monitoring>(module, "Monitoring")
      .def(py::init([](const OwnedNode& node, bool warns) {
        const auto level = warns ? std::optional(LogLevel::warning) : std::nullopt;
        return beside(node, "monitoring", must(Monitoring::from_environment(*node.node(), level)));
      }));
}

}  // namespace stile::python
