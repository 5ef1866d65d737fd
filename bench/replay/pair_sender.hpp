// The sending end of one pair: fills blocks as they fall due, hands them off as
// slots allow, and starts afresh after an error.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <future>
#include <optional>
#include <span>

#include "bench/replay/batch.hpp"
#include "bench/replay/crew.hpp"
#include "bench/replay/mailbox.hpp"
#include "bench/replay/source_pool.hpp"
#include "bench/replay/station.hpp"

namespace stile::bench::replay {

/// What the pairs of one sending process have in common.
struct SendingSide {
  const Station& station;
  Doorbell& doorbell;  ///< Rung by completions, the outbox and the crew.
  const CompletionQueue& completions;
  std::span<const Grant> grants;
  RegionKey outbox;
  SourcePool& sources;
  Crew& crew;
  std::function<void()> block_until_all_flushed;
};

class PairSender {
 public:
  /// `index` comes back from pair_of() for each of its completions.
  PairSender(const SendingSide& side, const Pair& pair, std::size_t index);
  [[nodiscard]] static std::size_t pair_of(const Completion& completion);

  /// For a process that is there from the start, as the receiver is.
  void use_first_ring(const Card& receiver);

  /// Does a bounded amount of work, and never waits.
  [[nodiscard]] Attention step(Time now);
  void handle(const Completion& completion, Time now);

  /// Its completion, which only `--blocking-flush` wants, is not for handle().
  static constexpr Tag kFlushTag{UINT64_MAX};
  [[nodiscard]] Status flush() { return endpoint_.flush(kFlushTag); }

  [[nodiscard]] bool finished() const { return next_outcome_ == end_block_; }

 private:
  enum class State : std::uint8_t {
    ringless,    ///< Until a block is due.
    looking_up,  ///< For the process that has the receiver's address now.
    requesting,  ///< A fresh ring of it.
    sending,
    draining,  ///< After an error, until the transport and the crew let go of the buffers.
  };
  enum class Purpose : std::uint8_t { pair_counter, shared_counter, other };

  struct OutgoingBlock {
    explicit OutgoingBlock(const Batch& of) : batch(of) {}
    [[nodiscard]] std::byte* memory_of(std::uint64_t block) const {
      return buffer.data() + (block - batch.first()) * batch.block_bytes();
    }

    Batch batch;
    std::span<std::byte> buffer;
    Job filling;
  };

  /// How much of block `next_issue_` the endpoint has accepted.
  struct Progress {
    std::size_t put_bytes = 0;
    bool fenced = false;
    bool counted = false;
  };

  Time step_once(Time now);
  Time look_up(Time now);
  Time request_ring(Time now);
  Time await_ring(Time now);
  Time send(Time now);
  Time drain(Time now);

  void fill_ahead(Time now);
  [[nodiscard]] bool issue_next_call(const OutgoingBlock& entry);
  [[nodiscard]] bool put_pieces(const OutgoingBlock& entry);
  [[nodiscard]] bool fetch_add(RemoteAddress counter, Purpose purpose);
  template <typename Call>
  auto timed(Call call);
  [[nodiscard]] bool accepted(const Status& status);
  Time nudge(Time now);

  void succeed(Time now);
  void begin_draining();
  void fail_up_to(std::uint64_t end_block, Time now);

  [[nodiscard]] bool receiver_was_replaced() const;
  [[nodiscard]] std::optional<std::uint64_t> slots_returned() const;
  [[nodiscard]] RemoteAddress request_field(std::size_t offset) const;
  [[nodiscard]] Tag tag(Purpose purpose) const;

  const SendingSide& side_;
  const Pair& pair_;
  const std::size_t index_;
  State state_ = State::ringless;

  // Block numbers, in rising order.
  std::uint64_t next_outcome_;
  std::uint64_t next_issue_;
  std::uint64_t next_fill_;
  const std::uint64_t end_block_;

  std::deque<OutgoingBlock> outgoing_;  ///< Cover [next_outcome_, next_fill_).
  std::size_t blocks_issued_ = 0;       ///< How many of them have left whole.
  Progress progress_;
  std::uint64_t completions_owed_ = 0;
  std::optional<Time> waiting_since_;

  Card receiver_;
  std::optional<RemoteAddress> ring_;
  RegionKey mirror_{};  ///< That of its slots, if they are on a GPU.
  std::uint64_t ring_serial_ = 0;
  std::uint64_t ring_first_block_ = 0;

  std::future<Result<Card>> found_card_;
  Endpoint endpoint_;
};

}  // namespace stile::bench::replay
