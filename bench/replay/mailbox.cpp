#include "bench/replay/mailbox.hpp"

#include <fmt/core.h>

#include <sstream>
#include <thread>

#include "bench/or_throw.hpp"

namespace stile::bench::replay {
namespace {

constexpr std::string_view kCardName = "replay";
constexpr auto kRetryPause = std::chrono::milliseconds(5);

Result<Card> parse_card(const Plan& plan, NodeId node, const std::string& text) {
  std::uint64_t digest = 0;
  ProcessId process = 0;
  std::uint64_t inbox = 0;
  std::uint64_t outbox = 0;
  std::uint64_t mirror = 0;
  std::istringstream in(text);
  if (!(in >> digest >> process >> inbox >> outbox >> mirror) || digest != plan.digest) {
    return fail(Errc::invalid_argument,
                fmt::format("node {} was given another trace, other faults or other flags", node));
  }
  if (process >= plan.lives.size() || plan.lives[process].node != node) {
    return fail(Errc::invalid_argument,
                fmt::format("the address of node {} belongs to another node", node));
  }
  return Card{process, RegionKey{inbox}, RegionKey{outbox}, RegionKey{mirror}};
}

}  // namespace

void publish_card(const Station& station, const Card& card) {
  or_throw(station.node.publish(
      kCardName,
      fmt::format("{} {} {} {} {}", station.plan.digest, card.process,
                  static_cast<std::uint64_t>(card.inbox), static_cast<std::uint64_t>(card.outbox),
                  static_cast<std::uint64_t>(card.mirror))));
}

Result<Card> find_card(const Station& station, NodeId node, Time timeout) {
  const auto give_up = std::chrono::steady_clock::now() + timeout;
  for (;;) {
    const auto text = station.node.lookup(station.placement.addresses[node], kCardName);
    if (text) return parse_card(station.plan, node, *text);
    if (std::chrono::steady_clock::now() >= give_up) {
      return fail(text.error().code(),
                  fmt::format("node {} does not answer: {}", node, text.error().message()));
    }
    std::this_thread::sleep_for(kRetryPause);
  }
}

}  // namespace stile::bench::replay
