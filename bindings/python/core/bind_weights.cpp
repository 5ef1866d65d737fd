#include "bind_weights.hpp"

#include <list>
#include <tuple>
#include <variant>

#include "memory.hpp"
#include "stile/weights.hpp"

namespace stile::python {
namespace {

/// Each has its name, its memory, the name of its elements' type and its shape.
using NamedMemory =
    std::vector<std::tuple<std::string, Memory, std::string, std::vector<std::uint64_t>>>;

std::vector<TensorType> types_of(const NamedMemory& tensors) {
  std::vector<TensorType> types;
  types.reserve(tensors.size());
  for (const auto& [name, memory, element, shape] : tensors) types.push_back({element, shape});
  return types;
}

template <typename Tensor>
std::vector<Tensor> views_of(const NamedMemory& tensors) {
  std::vector<Tensor> views;
  views.reserve(tensors.size());
  for (const auto& [name, memory, element, shape] : tensors) views.push_back({name, memory.bytes});
  return views;
}

/// A node's Weights, which keeps each set's buffers alive until that is closed.
class NodeWeights {
 public:
  explicit NodeWeights(const OwnedNode& node)
      : bell_(node.bell().share()),
        node_(node.node().share()),
        weights_(must(Weights::open(*node_, &bell_->doorbell()))) {}

  Offer offer(const std::string& name, NamedMemory tensors, std::uint64_t version) {
    return hold(std::move(tensors), [&](const NamedMemory& held) {
      return weights_.offer_typed(name, views_of<OfferedTensor>(held), types_of(held), version);
    });
  }

  Fetch fetch(const std::string& name, const std::vector<std::string>& seeds, NamedMemory tensors,
              std::uint64_t version, double timeout_s) {
    constexpr double kCenturyS = 3.2e9;
    const FetchOptions options{from_seconds(timeout_s > 0 ? std::min(timeout_s, kCenturyS) : 0)};
    std::vector<Address> addresses;
    addresses.reserve(seeds.size());
    for (const std::string& seed : seeds) addresses.push_back(must(Address::parse(seed)));
    return hold(std::move(tensors), [&](const NamedMemory& held) {
      return weights_.fetch_typed(name, addresses, views_of<FetchedTensor>(held), types_of(held),
                                  version, options);
    });
  }

  /// Letting go of a buffer can run any Python code, so that is done outside the list.
  void release_closed() {
    std::list<Loan> ended;
    for (auto next = loans_.begin(); next != loans_.end();) {
      const auto loan = next++;
      if (std::visit([](const auto& handle) { return handle.is_closed(); }, *loan->handle))
        ended.splice(ended.end(), loans_, loan);
    }
  }

  void close() {
    std::shared_ptr<Node> node = std::move(node_);
    {
      const Unlocked unlocked;
      weights_.close();
      node.reset();
    }
    release_closed();
  }

 private:
  struct Loan {
    NamedMemory tensors;
    std::optional<std::variant<Offer, Fetch>> handle{};
  };

  template <typename Start>
  auto hold(NamedMemory tensors, const Start& start) ->
      typename std::invoke_result_t<Start, NamedMemory>::value_type {
    std::list<Loan> loan;  // It is made first, so that nothing can fail once the set is in use.
    loan.push_back({std::move(tensors)});
    auto handle = must([&] {
      const Unlocked unlocked;
      return start(loan.front().tensors);
    }());
    loan.front().handle = handle;
    loans_.splice(loans_.end(), loan);
    release_closed();
    return handle;
  }

  // Each outlives those that follow it.
  std::list<Loan> loans_;
  std::shared_ptr<Bell> bell_;
  std::shared_ptr<Node> node_;
  Weights weights_;
};

using OwnedWeights = Owned<NodeWeights>;

template <typename Handle>
py::class_<Handle> bind_handle(py::module_& module, const char* name) {
  return py::class_<Handle>(module, name)
      .def("is_closed", &Handle::is_closed)
      .def("close", [](const Handle& self) {
        must([&] {
          const Unlocked unlocked;
          return self.close();
        }());
      });
}

}  // namespace

void bind_weights(py::module_& module) {
  bind_handle<Offer>(module, "Offer");
  bind_handle<Fetch>(module, "Fetch")
      .def("is_done", &Fetch::done)
      .def("wait",
           [](const Fetch& self, double seconds) {
             const Unlocked unlocked;
             return self.wait(from_seconds(seconds)).has_value() || self.done();
           })
      .def("raise_error", [](const Fetch& self) { must(self.wait({})); })
      .def("cancel",
           [](const Fetch& self) {
             const Unlocked unlocked;
             self.cancel();
           })
      .def("progress", [](const Fetch& self) {
        const std::optional<Address> source = self.source();
        return py::make_tuple(self.landed_bytes(), self.total_bytes(),
                              source ? source->to_string() : "");
      });
  py::class_<OwnedWeights>(module, "Weights")
      .def(py::init([](const OwnedNode& node) { return OwnedWeights("node", node); }))
      .def("offer",
           [](const OwnedWeights& self, const std::string& name, NamedMemory tensors,
              std::uint64_t version) { return self->offer(name, std::move(tensors), version); })
      .def("fetch",
           [](const OwnedWeights& self, const std::string& name,
              const std::vector<std::string>& seeds, NamedMemory tensors, std::uint64_t version,
              double timeout_s) {
             return self->fetch(name, seeds, std::move(tensors), version, timeout_s);
           })
      .def("release_closed",
           [](const OwnedWeights& self) {
             if (!self.closed()) self->release_closed();
           })
      .def("close", [](const OwnedWeights& self) {
        if (!self.closed()) self->close();
      });
}

}  // namespace stile::python
