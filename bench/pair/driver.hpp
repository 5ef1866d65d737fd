// What a transport supplies in order to be measured. Filling, timing and
// checking are not its business, and so are the same for all.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "bench/pair/rail.hpp"
#include "bench/pair/workload.hpp"
#include "bench/relay/relay.hpp"
#include "bench/socket.hpp"

namespace stile {
class Node;
}

namespace stile::bench::pair {

using Clock = std::chrono::steady_clock;

/// About the longest that a driver waits before it returns with nothing.
inline constexpr std::chrono::milliseconds kTimeout{20};

/// What one end is made from. All of it outlives the end.
struct Side {
  const Workload& workload;
  const Ring& ring;
  const Socket& other;            ///< For swapping addresses, in the constructors only.
  relay::Relay* relay = nullptr;  ///< The sender's, if the workload has a round trip.
  Rail rail{};  ///< For a driver that runs side by side with others. Its operations carry parts.

  /// Which of the ring's counters its adds go to.
  [[nodiscard]] unsigned counter() const { return rail.count == 1 ? 0 : 1 + rail.index; }
};

/// Operations are numbered from 0, and operation n carries block n. Failures are thrown.
class Sender {
 public:
  virtual ~Sender() = default;

  /// Issues operations from `first` up to, but not including, `end`.
  virtual void issue(std::uint64_t first, std::uint64_t end) = 0;

  /// Says how many more operations have been applied at the receiver, in order of
  /// issue, and for Op::fetch_add leaves their values in `fetched`, which has room
  /// for all that are outstanding. With `wait`, it sleeps or spins for the first.
  [[nodiscard]] virtual std::size_t collect(std::span<std::uint64_t> fetched, bool wait) = 0;

  /// Once all is collected: waits for whatever it has issued besides.
  virtual void finish() {}

  /// The most to ask of one issue(). They share one reading of the clock.
  [[nodiscard]] virtual std::size_t batch() const { return 1; }
  [[nodiscard]] virtual unsigned threads() const { return 1; }
  /// Whatever else is worth reporting at the end.
  [[nodiscard]] virtual std::map<std::string, std::uint64_t> totals() const { return {}; }
};

class Receiver {
 public:
  virtual ~Receiver() = default;

  /// Sleeps or spins until the ring's counter differs from `seen`, or for kTimeout.
  virtual void await_change(std::uint64_t seen) = 0;

  /// For a transport that chooses where its blocks land. `end` is what the counter shows.
  [[nodiscard]] virtual std::optional<std::uint64_t> count_wrong(std::uint64_t /*first*/,
                                                                 std::uint64_t /*end*/) {
    return std::nullopt;
  }
};

struct Driver {
  std::function<std::unique_ptr<Sender>(const Side&)> make_sender;
  std::function<std::unique_ptr<Receiver>(const Side&)> make_receiver;
};

template <typename SenderType, typename ReceiverType>
Driver driver_of() {
  return {[](const Side& side) -> std::unique_ptr<Sender> {
            return std::make_unique<SenderType>(side);
          },
          [](const Side& side) -> std::unique_ptr<Receiver> {
            return std::make_unique<ReceiverType>(side);
          }};
}

[[nodiscard]] Driver stile_driver();
[[nodiscard]] Driver inbox_driver();
[[nodiscard]] Driver transfers_driver();
// What those three share.
[[nodiscard]] Config config_for(const Workload& workload, End end);
[[nodiscard]] std::map<std::string, std::uint64_t> totals_of(const Node& node);
/// Plain sockets, for Op::handoff and for the other two.
[[nodiscard]] Driver striped_sockets_driver();
[[nodiscard]] Driver batched_sockets_driver();
/// For handoffs by a library that has no threads: each of the workload's runs an instance of it.
[[nodiscard]] Driver side_by_side(const Driver& one);

/// Calls `step` until it says true, or for kTimeout. For spinning: it rarely reads the clock.
template <typename Step>
void spin_until(Step step) {
  constexpr unsigned kStepsPerReading = 256;
  for (Clock::time_point deadline{};;) {
    for (unsigned i = 0; i < kStepsPerReading; ++i) {
      if (step()) return;
    }
    const Clock::time_point now = Clock::now();
    if (deadline == Clock::time_point{}) deadline = now + kTimeout;
    if (now >= deadline) return;
  }
}

}  // namespace stile::bench::pair
