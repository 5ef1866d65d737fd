// What Sender is to puts and counters, for --via inbox: an Outbox for each pair.
#pragma once

#include <deque>
#include <optional>

#include "bench/replay/batch.hpp"
#include "bench/replay/crew.hpp"
#include "bench/replay/mailbox.hpp"
#include "bench/replay/source_pool.hpp"
#include "stile/outbox.hpp"

namespace stile::bench::replay {

/// A block's id is its pair's place in the plan, above its own number in that pair.
inline constexpr unsigned kBlockNumberBits = 36;

class OutboxSender {
 public:
  explicit OutboxSender(const Station& station);

  /// Where a receiver that has restarted says so.
  [[nodiscard]] RegionKey outbox() const { return greetings_.handle().key; }
  void use_first_rings(std::span<const Card> /*cards*/) {}

  /// Returns when every row has an outcome, or at the plan's deadline.
  void run();

 private:
  struct OutgoingBlock {
    explicit OutgoingBlock(const Batch& of) : batch(of) {}
    [[nodiscard]] std::span<std::byte> memory_of(std::uint64_t block) const {
      return buffer.subspan((block - batch.first()) * batch.block_bytes(), batch.block_bytes());
    }

    Batch batch;
    std::span<std::byte> buffer;
    Job filling;
  };

  struct Route {
    std::size_t index = 0;  ///< Into Plan::pairs.
    std::uint64_t next_outcome = 0;
    std::uint64_t next_fill = 0;
    std::uint64_t end_block = 0;
    std::deque<OutgoingBlock> outgoing{};  ///< They cover [next_outcome, next_fill).
    std::size_t blocks_sent = 0;
    std::deque<Delivery> deliveries{};
    std::size_t restarts_heeded = 0;
    std::optional<Outbox> outbox{};
  };

  void collect(Route& route);
  void fill_ahead(Route& route, Time now);
  [[nodiscard]] bool send_next(Route& route);
  [[nodiscard]] Outbox& outbox_of(Route& route);

  const Station& station_;
  Doorbell doorbell_;
  Buffer greetings_memory_;
  Region greetings_;
  SourcePool sources_;
  Crew crew_;
  std::deque<Route> routes_;
};

}  // namespace stile::bench::replay
