// One claim to a name, from when it is made until it is released or a later one ousts it.
//
// The later claim wins. A claim's generation is etcd's clock, raised above the highest under the
// prefix, so the order outlasts a loss of etcd's data and owes nothing to the nodes' clocks.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "node/context.hpp"
#include "registry/holding.hpp"
#include "registry/predecessors.hpp"
#include "registry/rebuttal.hpp"
#include "registry/standing.hpp"
#include "registry/uptime.hpp"
#include "stile/node.hpp"

namespace stile::registry {

class Tenure {
 public:
  struct Terms {
    std::string prefix;
    std::string name;
    std::chrono::seconds lease{};
    std::chrono::milliseconds transfer_lease{};  ///< See LeasedNames. Zero for a plain claim.
    /// How often the life of the claim's record begins afresh.
    std::chrono::seconds record_renewal = std::chrono::hours(1);
    /// A holder that is away for less cannot miss the record of a later claim.
    std::chrono::seconds longest_absence = kRecordLife - std::chrono::hours(1);
  };

  /// `address` stands in for the node's own, which may change. It is called from any thread.
  Tenure(std::shared_ptr<Etcd> etcd, Terms terms, std::function<Address()> address = {});

  /// Takes the name if it is vacant or its holder is dead.
  [[nodiscard]] Status begin(Node& node, const Deadline& deadline = {});
  /// Keeps the name, or takes it again if it is vacant or etcd has an earlier claim. Once it has
  /// met a later one, it always gives `access_denied`.
  [[nodiscard]] Status renew(Deadline deadline = {});
  /// Waits for etcd no longer than one request may take.
  void end();

  /// Once it has begun.
  [[nodiscard]] std::stop_token node_stopping() const { return node_->stopping.get_token(); }
  [[nodiscard]] std::chrono::milliseconds interval() const {
    return renewal_interval(terms_.lease);
  }
  [[nodiscard]] const std::shared_ptr<node::Context>& node() const { return node_; }
  /// Earlier claims to the name, whose nodes may still run.
  [[nodiscard]] std::vector<Claim> predecessors() const { return predecessors_.claims(); }
  /// How often to renew. After a restore we must be back before a replaced node is sure, so this is
  /// no longer than that node's interval.
  [[nodiscard]] std::chrono::milliseconds pace() const;

  // Once it has begun, any thread may call these three.

  /// Asks etcd whether this is the latest claim, and has its entry.
  [[nodiscard]] Status confirm(const Deadline& deadline) const;
  [[nodiscard]] std::chrono::nanoseconds forgotten_at() const { return standing_->forgotten_at(); }
  /// From just before a leased name was claimed.
  [[nodiscard]] Uptime first_uptime() const { return first_uptime_; }

 private:
  [[nodiscard]] Status take(Node& node, const Deadline& deadline);
  [[nodiscard]] Status check_transfer_lease(const Deadline& deadline);
  [[nodiscard]] Status choose_generation(const Holding& holding, const Deadline& deadline);
  [[nodiscard]] Status check_entry(const Deadline& deadline);
  [[nodiscard]] Status check_not_replaced(const Holding& holding,
                                          std::chrono::nanoseconds absence) const;
  [[nodiscard]] Result<Holding> look(const Deadline& deadline);
  [[nodiscard]] Result<Holding> look_in_turn(const Deadline& deadline);
  [[nodiscard]] bool is_current(const Holding& holding) const;
  [[nodiscard]] Result<bool> write_over(const Holding& holding, const Deadline& deadline);
  [[nodiscard]] Status keep_record_lease(const Deadline& deadline);
  [[nodiscard]] std::uint64_t date_s() const;
  [[nodiscard]] bool leave_record(bool has_held, const Deadline& deadline);
  void hold_without_writing(const Holding& holding, const Deadline& deadline);
  void withdraw(const Deadline& deadline);
  void answer_until_etcd_does(node::NodeCore& agent);

  std::shared_ptr<Etcd> etcd_;
  Terms terms_;
  std::string key_;
  std::function<Address()> address_;
  std::shared_ptr<node::Context> node_;
  std::unique_ptr<Standing> standing_;
  Claim claim_;
  RegionKey id_{};  // The claim's standing, for other threads.
  Predecessors predecessors_;
  Replaced replaced_;
  Uptime first_uptime_;
  Status ousted_;               // An error, once a later claim has been met.
  bool answers_to_it_ = false;  // The node counts it among its claimed names.
  bool holds_ = false;          // From begin() until it is released or ousted.
  Rebuttal rebuttal_;
  // We choose the id, so that grants whose answers are lost do not pile up for a day.
  LeaseId record_lease_ = LeaseId::none;
  // By os::boot_time().
  std::chrono::nanoseconds epoch_{};  // When etcd's clock read zero.
  std::chrono::nanoseconds renewed_at_{};
  std::chrono::nanoseconds looked_at_{};
  std::chrono::nanoseconds look_due_at_{};
  std::chrono::nanoseconds record_due_at_{};
};

}  // namespace stile::registry
