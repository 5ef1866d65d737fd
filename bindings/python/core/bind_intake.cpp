#include "bindings.hpp"
#include "stile/calls.hpp"

namespace stile::python {
namespace {

/// Asks a peer for its Intake, by an endpoint of its own: on one that is held, a call would wait.
class IntakeWatch {
 public:
  IntakeWatch(Node& node, const Address& peer) : endpoint_(node.connect(peer, completions_)) {}

  /// The latest answer. It asks again, and does not wait.
  [[nodiscard]] std::optional<Intake> poll() {
    if (const std::optional<Completion> done = completions_.wait({})) {
      is_asking_ = false;
      if (done->ok()) latest_ = result_.as<Intake>();
    }
    if (!is_asking_) {
      if (endpoint_.error()) std::ignore = endpoint_.reset();
      is_asking_ = endpoint_.call({Service::intake, {}, &result_}, Tag{}).has_value();
    }
    return latest_;
  }

 private:
  bool is_asking_ = false;
  std::optional<Intake> latest_;
  CallResult result_;
  CompletionQueue completions_;
  Endpoint endpoint_;  // Last, so that it closes before the result goes.
};

using Self = Owned<IntakeWatch>;

}  // namespace

void bind_intake(py::module_& module) {
  py::class_<Self>(module, "IntakeWatch")
      .def(py::init([](const OwnedNode& node, std::string_view peer) {
        return Self("node", *node.node(), must(Address::parse(peer)));
      }))
      .def("poll", [](const Self& self, bool of_blocks) -> std::optional<std::uint64_t> {
        const std::optional<Intake> intake = self->poll();
        if (!intake) return std::nullopt;
        return of_blocks ? intake->blocks : intake->notifications;
      });
}

}  // namespace stile::python
