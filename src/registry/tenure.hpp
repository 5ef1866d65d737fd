// The rules of holding a name: when it may be taken from another, and how it is kept.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "node/context.hpp"
#include "node/directory.hpp"
#include "registry/etcd.hpp"
#include "stile/node.hpp"

namespace stile::registry {

/// The name that an entry's node must show that it has claimed. One with no lease was written by
/// hand, perhaps for a node that knows nothing of it, so it asks for none.
[[nodiscard]] inline std::string_view claim_of(const Entry& entry) {
  return entry.lease == LeaseId::none ? std::string_view() : entry.key;
}

/// Beside an entry, and with its lease, the incarnation of its node. Any member can say that it has
/// claimed a name, but only one has the key of which that is a hash.
[[nodiscard]] inline std::string process_key(std::string_view key) {
  return std::string(key) + " process";
}

/// Whether a node that has made that claim, and not released it, has every lane of the address now,
/// or had just those earlier in its run. Gives its address. A dead one takes two seconds.
/// If a `process` is known, no other will do.
[[nodiscard]] Result<Address> answers(const std::shared_ptr<node::Context>& asker,
                                      const Address& address, std::string_view claim,
                                      const Patience& patience, protocol::Incarnation process = {});

class Tenure {
 public:
  /// Every node must use the same, since a claimant judges a holder by it.
  static constexpr int kRenewalsPerLease = 10;

  /// `address` gives the node's, which may change. It is called from any thread.
  Tenure(std::shared_ptr<Etcd> etcd, std::string key, std::function<Address()> address,
         std::chrono::seconds length, std::chrono::seconds trace_length = std::chrono::hours(24));

  /// Takes the name if it is vacant or its holder is dead.
  [[nodiscard]] Status begin(Node& node, const Patience& patience = {});
  /// Keeps the name, or takes it again if it is vacant. It never ousts one who came later and
  /// has been seen to live: two nodes that cannot reach each other would take turns for ever.
  /// One who came earlier, and has the name only since etcd lost its data, it ousts at once.
  [[nodiscard]] Status renew(Patience patience = {});
  /// Waits for etcd no longer than one request may take.
  void end();

  /// Once it has begun.
  [[nodiscard]] std::stop_token node_stopping() const { return node_->stopping.get_token(); }
  [[nodiscard]] std::chrono::milliseconds renewal_interval() const { return interval_of(length_); }
  /// By values::boot_time(). No claimant can have found the lease unrenewed before then.
  [[nodiscard]] std::chrono::nanoseconds safe_until() const { return safe_until_; }

 private:
  /// A long lease, which no claimant revokes. It is granted just after our entry has
  /// been seen, so an etcd that lacks it before its time has lost data.
  struct Trace {
    LeaseId lease = LeaseId::none;
    LeaseId of = LeaseId::none;  // The entry's.
    std::chrono::nanoseconds lasts_until{};
    bool is_in_doubt = false;  // Etcd has been away, and may be back from a copy without it.
  };

  /// A holder is not taken for dead before it has missed so many.
  static constexpr int kRenewalsToMiss = 2;
  /// A wait for a successor that failures keep starting afresh takes so many times as long.
  static constexpr int kInterruptedWaits = 4;

  [[nodiscard]] static std::chrono::milliseconds interval_of(std::chrono::milliseconds length) {
    return length / kRenewalsPerLease;
  }

  [[nodiscard]] static bool is_unrenewed(const LeaseAge& age);

  void answer_until_etcd_does(node::Agent& agent);
  void let_go();
  void note_later_holder(LeaseId lease);
  void keep_lease(const Patience& patience);
  void leave_trace(const Patience& patience);
  [[nodiscard]] bool grant_next_trace(const Patience& patience);
  [[nodiscard]] Status establish(const Patience& patience);
  [[nodiscard]] Status wait_for_last_holder(const Patience& patience);
  [[nodiscard]] Status give_way(LeaseId own_entry, const Patience& patience);
  [[nodiscard]] Status write_over(const Entry& holder, const std::string& value,
                                  const Patience& patience);
  [[nodiscard]] Status note_as_latest(const Patience& patience);
  [[nodiscard]] std::string note_of_claim() const;
  [[nodiscard]] std::optional<std::uint64_t> time_of_claim(std::string_view note) const;
  [[nodiscard]] Status note_relayed_lanes(const Patience& patience);
  [[nodiscard]] bool has_replaced(const Entry& holder, const Address& address,
                                  const Patience& patience);
  [[nodiscard]] Result<LeaseAge> age_of(LeaseId lease, const Patience& patience);
  [[nodiscard]] Status confirm_replaceable(const Entry& holder, const std::vector<Entry>& notes,
                                           const Patience& patience);
  [[nodiscard]] Result<bool> has_lost_our_claim(const Patience& patience);
  [[nodiscard]] Result<bool> has_been_forgotten(const Entry& holder, const Patience& patience);
  [[nodiscard]] Status confirm_dead(const Entry& holder, const Patience& patience);
  [[nodiscard]] Status confirm_outdated(const Entry& holder, std::optional<std::uint64_t> its_us,
                                        const Patience& patience);
  [[nodiscard]] Status confirm_silent(const Entry& holder, const Address& address,
                                      const Patience& patience);
  [[nodiscard]] Status confirm_unrenewed(const Entry& holder, const Patience& patience);
  [[nodiscard]] tl::unexpected<Error> held_by(const Entry& holder, std::string_view who) const;

  std::shared_ptr<Etcd> etcd_;
  std::string key_;
  std::function<Address()> address_;
  std::chrono::seconds length_;
  std::chrono::seconds trace_length_;
  Trace trace_;
  LeaseId next_trace_ = LeaseId::none;  // Asked for, and perhaps granted.
  LeaseId latest_ = LeaseId::none;      // That of the key which says that our claim is the latest.
  std::chrono::seconds longest_lease_ = length_;  // Ours, or a rival's since we had the name.
  std::shared_ptr<node::Context> node_;
  std::weak_ptr<node::Directory> directory_;
  LeaseId lease_ = LeaseId::none;
  // An entry is ours if its lease is, since another node's may read the same. These are the
  // latest, which a backup of etcd may bring back.
  std::vector<LeaseId> granted_;
  // By the wall clock, but later than the claim of any holder that was seen before our last write.
  std::uint64_t claimed_at_us_ = 0;
  std::uint64_t latest_rival_us_ = 0;
  // The times of the last claims before our first, as far as etcd had them. The latest is first.
  std::vector<std::uint64_t> predecessors_us_;
  LeaseId predecessor_ = LeaseId::none;     // That of the entry which our first claim found.
  Revision revision_ = Revision::never;     // Of our entry, when it was last seen.
  bool ousted_ = false;                     // A later holder has been seen since.
  LeaseId sole_ouster_ = LeaseId::none;     // Its lease, unless there have been several.
  int chances_ = 0;                         // To take the name again, that it has let go by since.
  int all_chances_ = 0;                     // The same, with those from before a failure.
  LeaseId rival_ = LeaseId::none;           // That of the last other holder seen,
  std::uint64_t rival_term_ = 0;            // in which of etcd's terms,
  std::chrono::nanoseconds rival_since_{};  // since when,
  std::chrono::nanoseconds rival_ends_by_{};  // and by when it ends unless it is renewed.
  LeaseId successor_ = LeaseId::none;         // That of another holder that has renewed it since.
  bool answers_to_it_ = false;                // The node counts it among its claimed names.
  bool holds_it_ = false;                     // So does its directory, until let_go().
  std::chrono::nanoseconds
      renewed_at_{};                    // When the last renewal or grant that worked was asked for.
  std::chrono::nanoseconds kept_at_{};  // By keep_lease().
  std::chrono::nanoseconds safe_until_{};
  // A renewal came so late that a claimant may have found us dead, and be about to write. Only a
  // new revision stops that, so the entry is written again before the name is called safe.
  bool lapsed_ = false;
  bool write_failed_ = false;  // Since the name was last safe.
};

}  // namespace stile::registry
