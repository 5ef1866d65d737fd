// The notifications of the transfers to one peer.
#pragma once

#include <cstddef>
#include <cstdint>

#include "handoff/job.hpp"
#include "stile/endpoint.hpp"

namespace stile::handoff {

/// Each is numbered, so that one whose fate is unknown can be sent again. A peer that is full
/// refuses them, and is then asked with one at a time, less and less often.
///
/// One may end the batch of its transfer's last pages. If that gets no answer, the peer may have
/// been told and have reused the pages, or they may not have landed. So neither is sent again
/// before the peer has said which.
class Announcer {
 public:
  Announcer();

  void add(Job& job);
  /// Null if none may be sent now.
  [[nodiscard]] Job* next(Instant now);
  /// When next() will have one though nothing else happens.
  [[nodiscard]] Instant deadline() const;

  /// One that was sent now would pass no other, and is not expected to be refused.
  [[nodiscard]] bool is_clear() const;

  [[nodiscard]] Status send(Job& job, Endpoint& endpoint, Tag tag,
                            std::span<const Put> last_pages = {});
  /// One of these follows each that was sent. The job is then in no queue.
  void handle_answer(Job& job, Errc status, Instant now);
  void handle_pages_refused(Job& job);
  void handle_no_answer() { --in_flight_; }

 private:
  static constexpr std::size_t kMostInFlight = 128;

  const std::uint64_t stream_;
  std::uint64_t last_serial_ = 0;
  // The peer remembers only the latest serials, so these go before any new one, the oldest first.
  JobList<QueueHook> repeats_;
  JobList<QueueHook> waiting_;
  std::size_t in_flight_ = 0;
  std::size_t limit_ = kMostInFlight;
  Duration backoff_{};  // Not zero while the peer is full.
  Instant ask_again_at_{};
};

}  // namespace stile::handoff
