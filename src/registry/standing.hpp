// How sure a holder is of its name, and how peers ask it.
//
// Etcd alone cannot be believed: a backup can bring back an entry whose node has been replaced. A
// restore is an outage, though. So a holder that has been out of touch stays unsure until a
// successor has had the time to write its own entry again.
#pragma once

#include <atomic>
#include <chrono>
#include <memory>

#include "node/regions/region_table.hpp"
#include "registry/holding.hpp"
#include "stile/node.hpp"

namespace stile::registry {

/// A holder's Standing as a peer has read it, followed by the holder's kNodeClock.
struct Reading {
  std::chrono::nanoseconds sure_at{};     ///< When it asked for its last renewal that counts.
  std::chrono::nanoseconds sure_until{};  ///< Zero while it is unsure.
  std::chrono::nanoseconds now{};

  /// It has released the name, or has learnt of a later claim.
  [[nodiscard]] bool has_ended() const { return sure_at.count() <= 0; }
  [[nodiscard]] bool is_sure() const { return !has_ended() && now < sure_until; }
};

/// The first two words of a Reading, when the claim was made, and the key of a counter of notices,
/// in a region that peers may get. One thread changes it, by putting new memory under the same key,
/// so that a get never sees half a change.
class Standing {
 public:
  static constexpr std::size_t kBytes = offsetof(Reading, now);
  /// Where that key is. A successor adds to the counter while it cannot tell etcd of its claim.
  static constexpr std::size_t kNoticesKeyAt = kBytes + sizeof(std::chrono::nanoseconds);

  /// `window` is the time of kRenewalsToMiss renewals. See Claim for `transfer_lease`.
  Standing(std::shared_ptr<node::RegionTable> regions, std::chrono::nanoseconds window,
           std::chrono::nanoseconds transfer_lease);

  [[nodiscard]] RegionKey key() const { return key_; }
  [[nodiscard]] bool is_sure() const;
  /// When etcd was last found without the claim's record, if ever. Any thread may ask.
  [[nodiscard]] std::chrono::nanoseconds forgotten_at() const { return forgotten_at_; }

  // Each `asked_at` is when the request was sent, by os::boot_time().

  /// A new claim is about to be written. It is the latest, so nothing earlier makes it unsure.
  void begin(std::chrono::nanoseconds asked_at);
  /// Etcd has answered a request.
  void note_answer(std::chrono::nanoseconds asked_at);
  /// The entry was missing or another's, or has only just been written again.
  void note_lapse();
  /// The same, and so was the record: another node may have passed for the holder.
  void note_forgotten();
  /// The lease has been renewed, and the name is still ours.
  void note_renewal(std::chrono::nanoseconds asked_at);
  void end();

 private:
  struct Words {
    std::chrono::nanoseconds sure_at;
    std::chrono::nanoseconds sure_until;
    std::chrono::nanoseconds made_at;
    RegionKey notices;
  };
  static_assert(offsetof(Words, made_at) == kBytes && offsetof(Words, notices) == kNoticesKeyAt);

  void publish(std::chrono::nanoseconds sure_at, std::chrono::nanoseconds sure_until);

  std::shared_ptr<node::RegionTable> regions_;
  std::atomic<std::uint64_t> notices_{0};
  std::uint64_t notices_seen_ = 0;
  Region notices_region_;
  std::unique_ptr<Words> words_;
  std::optional<Region> region_;
  RegionKey key_{};
  std::chrono::nanoseconds window_;
  std::chrono::nanoseconds transfer_lease_;
  std::atomic<std::chrono::nanoseconds> forgotten_at_{};
  std::chrono::nanoseconds last_asked_at_{};  // Of the requests that were answered.
  std::chrono::nanoseconds unsure_until_{};
  std::chrono::nanoseconds made_at_{};
};

/// Asks the node of a name's entry. It gives `peer_restarted` if another process answers, or if the
/// claim has ended, and `invalid_argument` if the node lives but is too old to be asked. A node
/// that was entered by hand has no standing, and need only answer.
[[nodiscard]] Result<std::optional<Reading>> ask_holder(Node& asker, const Holding& holding,
                                                        const Deadline& deadline);

/// ReachedClaims::admit() for the holder that etcd told of when asked at `asked_at`. If its claim
/// seems to have been replaced, the holder is asked how old that is.
[[nodiscard]] Status admit_holder(Etcd& etcd, Node& asker, const Holding& holding,
                                  std::chrono::nanoseconds asked_at, const Deadline& deadline);

}  // namespace stile::registry
