// The sending end of some streams, for one thread. It throws if a handoff fails,
// or if ten seconds pass without a completion that is due.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "bench/buffer.hpp"
#include "bench/star/star.hpp"
#include "bench/star/stream.hpp"

namespace stile::bench::star {

class Outbox {
 public:
  /// Streams are numbered in the order of opening.
  using StreamId = std::size_t;
  using OnDone = std::function<void(StreamId, Clock::time_point due, Clock::time_point now)>;

  enum class Fence : std::uint8_t {
    ordinary,
    /// For comparison only: the caller waits until all its endpoints have flushed.
    blocking,
  };

  explicit Outbox(Member& member) : member_(member) {}

  /// To one of the rings of an Inbox of `peer`'s.
  void open(NodeId peer, const Shape& shape, std::size_t ring = 0);
  [[nodiscard]] std::size_t streams() const { return streams_.size(); }
  /// Drains, and goes on with a new endpoint, which knows nothing of what befell the old one.
  void reconnect(StreamId id);

  /// Hands off blocks until all the fabric lanes of all the streams are up.
  void warm_up();

  /// How many handoffs have a slot. When that runs low, it asks the receiver for more.
  [[nodiscard]] std::uint64_t room(StreamId id);
  /// Waits for slots for the next `blocks` handoffs, and makes their data ahead of time.
  void prepare(StreamId id, std::uint64_t blocks);
  /// Puts, a fence and an add. There must be room.
  void hand_off(StreamId id, Clock::time_point due, Fence fence = Fence::ordinary);
  /// Hands off blocks until `depth` are outstanding, or there is no room.
  void top_up(StreamId id, std::uint64_t depth);

  /// Takes what completions there are, after waiting for one until `limit`.
  void collect(Clock::time_point limit);
  void drain();
  [[nodiscard]] std::uint64_t outstanding(StreamId id) const {
    return streams_[id].issued - streams_[id].done;
  }

  /// Drains, checks every counter, and moves all findings and counts to `tally`.
  void audit(Tally& tally);

  /// Called for each handoff as it completes, until the next audit.
  OnDone on_done;

 private:
  enum class Purpose : std::uint8_t { handoff, slots, counter, flush };

  struct Stream {
    Buffer source;
    Ring ring;
    RemoteAddress remote;
    Endpoint endpoint;
    std::vector<Clock::time_point> due;  ///< By slot.
    // Counts of blocks.
    std::uint64_t filled = 0;
    std::uint64_t issued = 0;
    std::uint64_t done = 0;
    std::uint64_t checked = 0;
    bool asking = false;  ///< For the receiver's `checked`.
  };

  [[nodiscard]] Tag owe(StreamId id, Purpose purpose);
  void ask_for_slots(StreamId id);
  void handle(const Completion& completion, Clock::time_point now);
  template <typename Call>
  void issue(const Stream& stream, Call call);

  Member& member_;
  CompletionQueue completions_;
  std::deque<Stream> streams_;
  std::vector<Put> puts_;
  std::uint64_t owed_ = 0;  // Completions.
  Clock::time_point progress_at_;
  Tally tally_;
};

}  // namespace stile::bench::star
