// What a target remembers of calls and of soft refusals. An ack alone would pass either off as a
// plain success, so, like fetched values, they are kept until the origin confirms them, and go
// ahead of the acks on every connection.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "protocol/byte_queue.hpp"
#include "protocol/ring.hpp"
#include "protocol/sequence_set.hpp"
#include "protocol/wire.hpp"

namespace stile::protocol {

struct TargetChannel;

class OutcomeLog {
 public:
  /// The next of each of the three below will not allocate.
  void make_room();
  void log_result(Sequence call, const CallResult& result);
  void log_refusal(Sequence sequence, Errc reason, bool written_in_part);
  /// For the calls that depend on it. A get's refusal is in its reply, and so is not logged.
  void note_refusal(Sequence sequence, Errc reason);

  /// Unless that has been confirmed.
  [[nodiscard]] bool is_refused(Sequence sequence) const { return refused_.contains(sequence); }
  /// A reason, if any of these was refused. They must reach up to what is not confirmed.
  [[nodiscard]] Errc refusal_among(Range operations) const;

  /// Appends the frames that a connection has yet to get.
  void compose(const TargetChannel& channel, ByteQueue& output);
  void forget(const TargetChannel& channel) { places_.erase(&channel); }
  void confirm(Sequence confirmed);

  void trim() { entries_.trim(); }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] std::size_t heap_bytes() const;

 private:
  struct Entry {
    Sequence sequence{};
    wire::Outcome::Kind kind{};
    CallResult result;
  };

  Ring<Entry> entries_;                                   // In the order in which they came about.
  std::map<const TargetChannel*, std::uint64_t> places_;  // The next entry for each.
  SequenceSet refused_;                                   // Those that are not confirmed.
  // The highest that is, or zero. A batch may be longer than the window, and its call still to
  // come.
  Sequence last_confirmed_refusal_{};
  Errc last_reason_ = Errc::ok;
};

}  // namespace stile::protocol
