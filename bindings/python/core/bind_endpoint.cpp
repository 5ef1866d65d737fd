#include "bindings.hpp"
#include "stream.hpp"

namespace stile::python {
namespace {

// It stays in being when closed, for its operations to look at.
using Self = Owned<Stream>;

Self connect(const OwnedNode& node, std::string_view peer) {
  return Self("endpoint", *node.node(), must(Address::parse(peer)));
}

std::shared_ptr<Outcome> atomic(const Self& self, std::uint8_t op, std::uint64_t key,
                                std::uint64_t offset, std::uint64_t operand, std::uint64_t expected,
                                std::uint8_t width_bytes, bool fetch, bool release) {
  return self->atomic({.op = AtomicOp{op},
                       .at = {RegionKey{key}, offset},
                       .operand = operand,
                       .expected = expected,
                       .width = Width{width_bytes},
                       .fetch = fetch,
                       .release = release});
}

/// In a forked child the work is the parent's, so these find none.
void bind_unfinished_work(py::class_<Self>& endpoint) {
  endpoint
      .def("last_outstanding",
           [](const Self& self) { return self.inherited() ? nullptr : self->last_outstanding(); })
      .def("is_settled",
           [](const Self& self) {
             return self.inherited() || (!self->last_outstanding() && !self->loss());
           })
      .def("can_hear_of_loss",
           [](const Self& self) {
             const std::optional<Loss> loss = self.inherited() ? std::nullopt : self->loss();
             return loss && !loss->last.expired();
           })
      .def("take_loss", [](const Self& self) -> py::object {
        const std::optional<Loss> loss = self.inherited() ? std::nullopt : self->loss();
        if (!loss) return py::none();
        self->note_heard();
        // Not an exception, whose class could not be imported at the very end of an exit.
        const Error& error = loss->first_error;
        return py::make_tuple(loss->operations, name(error.code()), to_text(error.message()));
      });
}

}  // namespace

void bind_endpoint(py::module_& module) {
  py::class_<Outcome, std::shared_ptr<Outcome>>(module, "Outcome")
      .def_readonly("done", &Outcome::done)
      .def_readonly("value", &Outcome::value);

  py::class_<Self> endpoint(module, "Endpoint");
  bind_unfinished_work(endpoint);
  endpoint.def(py::init(&connect))
      .def("put", [](const Self& self, const Batch& batch) { return self->put(batch); })
      .def("get", [](const Self& self, const Batch& batch) { return self->get(batch); })
      .def("atomic", &atomic)
      .def("fence", [](const Self& self) { self->fence(); })
      .def("ping", [](const Self& self) { return self->ping(); })
      .def("flush", [](const Self& self) { return self->flush(); })
      .def("reset", [](const Self& self) { return self->reset(); })
      .def("error", [](const Self& self) { return to_exception(self->tell_error()); })
      .def("error_of",
           [](const Self& self, const Outcome& outcome) {
             return to_exception(self->tell_error(outcome));
           })
      .def("collect", [](const Self& self) { self->collect(); })
      .def("wait", [](const Self& self, const Outcome& outcome,
                      double seconds) { return self->wait(outcome, from_seconds(seconds)); })
      .def("descriptors", [](const Self& self) { return std::vector{self->descriptor()}; })
      .def("add_alarm", [](const Self& self, int alarm) { self->alarms().add(alarm); })
      .def("remove_alarm",
           [](const Self& self, int alarm) {
             if (!self.closed()) self->alarms().remove(alarm);
           })
      .def("close", [](const Self& self) {
        if (!self.closed()) self->close();
      });
}

}  // namespace stile::python
