// The receiving end of one pair: watches its rings, returns slots, and makes a
// fresh ring when the sender asks for one.
#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <span>

#include "bench/buffer.hpp"
#include "bench/replay/mailbox.hpp"
#include "bench/replay/ring.hpp"

namespace stile::bench::replay {

/// What the pairs of one receiving process have in common.
struct ReceivingSide {
  const Station& station;
  Doorbell& doorbell;  ///< Rung by every ring's counter, the inbox and the crew.
  std::span<std::byte> inbox;
  Crew& crew;
};

class PairReceiver {
 public:
  PairReceiver(const ReceivingSide& side, const Pair& pair);

  /// For a process that is there from the start, as the sender is.
  void use_first_ring(const Card& sender);

  /// Reads the counters. It is apart from step() so that no pair's work delays another's time.
  void notice();

  /// Does a bounded amount of work, and never waits.
  [[nodiscard]] Attention step(Time now);

  /// In place of step() at the end: checks every slot that still holds a block.
  /// Nothing if that is done, or else when to call again.
  [[nodiscard]] std::optional<Time> audit(Time now);

  [[nodiscard]] bool saw_every_block() const;

 private:
  /// Whom the newest ring is for, and where it is.
  struct Lease {
    ProcessId sender = 0;
    std::uint64_t serial = 0;
    std::uint64_t first_block = 0;
    RegionKey outbox{};
    RegionKey ring{};
    RegionKey mirror{};
  };

  struct FreshMemory {
    Buffer buffer;
    Job preparing;
    std::optional<Region> region;
    std::optional<Region> mirror;
  };

  void add_ring(std::byte* memory);
  void take_request();
  void grant_fresh_ring();
  [[nodiscard]] bool return_slots();
  [[nodiscard]] bool restate_grant(std::uint64_t returned);
  [[nodiscard]] const Request& request_of(ProcessId sender) const;
  [[nodiscard]] RemoteAddress grant_field(std::size_t offset) const;

  const ReceivingSide& side_;
  const Pair& pair_;

  // Abandoned rings stay to the end, since a late write there is as wrong as any.
  std::list<FreshMemory> fresh_memory_;
  std::list<Ring> rings_;
  Lease lease_;
  bool preparing_ = false;  ///< The lease has no ring yet.

  /// Its own endpoint, so that a returned slot waits behind no train and no fence.
  Endpoint returns_;
  std::optional<std::uint64_t> slots_returned_ = 0;  ///< Empty if the sender must be told afresh.
  std::uint64_t nudges_ = 0;
};

}  // namespace stile::bench::replay
