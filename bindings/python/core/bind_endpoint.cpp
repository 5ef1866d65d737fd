#include "bindings.hpp"
#include "stream.hpp"

namespace stile::python {
namespace {

// It stays in being when closed, for its operations to look at.
using Self = Owned<Stream>;

Self connect(const OwnedNode& node, std::string_view peer) {
  return Self("endpoint", *node.node(), must(Address::parse(peer)), node.bell().share());
}

void atomic(const Self& self, SharedOutcome outcome, std::uint8_t op, RemoteAddress at,
            std::uint64_t operand, std::uint64_t expected, std::uint8_t width_bytes, bool fetch,
            bool release) {
  self->atomic(std::move(outcome), {.op = AtomicOp{op},
                                    .at = at,
                                    .operand = operand,
                                    .expected = expected,
                                    .width = Width{width_bytes},
                                    .fetch = fetch,
                                    .release = release});
}

template <auto Issue, typename... Arguments>
void issue(const Self& self, SharedOutcome outcome, const Arguments&... arguments) {
  (*self.*Issue)(std::move(outcome), arguments...);
}

/// How many operations failed, and the code and the message of their error.
using Complaint = std::tuple<std::size_t, std::string_view, py::str>;

/// In a forked child the work is the parent's, so there is none.
Loss* loss_of(const Self& self) {
  if (self.inherited()) return nullptr;
  std::optional<Loss>& loss = self->loss();
  return loss ? &*loss : nullptr;
}

void bind_unfinished_work(py::class_<Self>& endpoint) {
  endpoint
      .def("last_outstanding",
           [](const Self& self) { return self.inherited() ? nullptr : self->last_outstanding(); })
      .def("held_at", [](const Self& self) { return self->held_at(); })
      .def("is_settled",
           [](const Self& self) {
             if (!self.inherited() && self->last_outstanding()) return false;
             const Loss* loss = loss_of(self);
             return loss == nullptr || loss->logged;
           })
      .def("can_hear_of_loss",
           [](const Self& self) {
             const Loss* loss = loss_of(self);
             return loss != nullptr && !loss->last.expired();
           })
      .def("close_as_asked",
           [](const Self& self) {
             if (self.closed()) return;
             const bool had_loss = loss_of(self) != nullptr;
             self->close();
             const Loss* loss = loss_of(self);
             if (!had_loss && loss != nullptr && loss->only_cancelled) self->note_heard();
           })
      .def("raise_loss",
           [](const Self& self) {
             const Loss* loss = loss_of(self);
             if (loss == nullptr) return;
             const Error error = loss->error;
             self->note_heard();
             throw Failure(error);
           })
      .def("loss_to_log", [](const Self& self) -> std::optional<Complaint> {
        Loss* loss = loss_of(self);
        if (loss == nullptr || loss->logged) return std::nullopt;
        Complaint complaint{loss->operations, name(loss->error.code()),
                            to_text(loss->error.message())};
        loss->logged = true;
        return complaint;
      });
}

}  // namespace

void bind_endpoint(py::module_& module) {
  py::class_<Outcome, SharedOutcome>(module, "Outcome")
      .def(py::init([] { return std::make_shared<Outcome>(); }))
      .def("number", [](const Outcome& self) { return self.number; });

  py::class_<Self> endpoint(module, "Endpoint");
  bind_unfinished_work(endpoint);
  endpoint.def(py::init(&connect))
      .def("put", &issue<&Stream::put, Batch>)
      .def("get", &issue<&Stream::get, Batch>)
      .def("atomic", &atomic)
      .def("notify", &issue<&Stream::notify, Memory>)
      .def("fence", [](const Self& self) { self->fence(); })
      .def("set_priority",
           [](const Self& self, std::int8_t number) { must(self->set_priority(Priority{number})); })
      .def("priority", [](const Self& self) { return static_cast<int>(self->priority()); })
      .def("ping", &issue<&Stream::ping>)
      .def("flush", &issue<&Stream::flush>)
      .def("reset", &issue<&Stream::reset>)
      .def("error", [](const Self& self) { return to_exception(self->tell_error()); })
      .def("value_of",
           [](const Self& self, const Outcome& outcome) { return self->value_or_throw(outcome); })
      .def("wait", [](const Self& self, const Outcome& outcome,
                      double seconds) { return self->wait(outcome, from_seconds(seconds)); })
      .def("ring_bell", [](const Self& self) { self->ring_bell(); })
      .def("close", [](const Self& self) {
        if (!self.closed()) self->close();
      });
}

}  // namespace stile::python
