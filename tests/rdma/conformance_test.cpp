// The verbs mover keeps the promises of every mover, wherever its destination is.
#include "../movers/conformance.hpp"

#include "direct_end.hpp"

namespace stile::movers {
namespace {

/// Soft-RoCE reaches no GPU. So the last is the host's memory, said to be one that needs flushes.
enum class Destination : std::uint8_t { exposed, unexposed, flushed };

template <Destination kDestination>
struct ByVerbs {
  [[nodiscard]] std::unique_ptr<Mover> dialler(MutableBytes memory) {
    end.emplace("198.18.0.1");
    if (kDestination == Destination::exposed) end->expose({.bytes = memory});
    if (kDestination == Destination::flushed) end->expose({.bytes = memory, .device = 0});
    return end->make(Role::dialler);
  }
  [[nodiscard]] std::unique_ptr<Mover> listener(MutableBytes memory) {
    end.emplace("198.18.0.2").expose({.bytes = memory, .readable = true});
    return end->make(Role::listener);
  }

  std::optional<verbs::DirectEnd> end;
};

using Destinations = testing::Types<ByVerbs<Destination::exposed>, ByVerbs<Destination::unexposed>,
                                    ByVerbs<Destination::flushed>>;
INSTANTIATE_TYPED_TEST_SUITE_P(Verbs, AnyMover, Destinations, );

}  // namespace
}  // namespace stile::movers
