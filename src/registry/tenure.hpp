// The rules of holding a name: when it may be taken from another, and how it is kept.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <set>
#include <string>

#include "registry/etcd.hpp"
#include "stile/node.hpp"

namespace stile::registry {

/// Whether some node has every lane of this address now. A dead one takes two seconds.
[[nodiscard]] Status answers(Node& asker, const Address& address);

class Tenure {
 public:
  /// Every node must use the same, since a claimant judges a holder by it.
  static constexpr int kRenewalsPerLease = 10;

  /// `address` gives the node's, which may change. It is called from any thread.
  Tenure(std::shared_ptr<Etcd> etcd, std::string key, std::function<Address()> address,
         std::chrono::seconds length);

  /// Takes the name if it is vacant or its holder is dead.
  [[nodiscard]] Status begin(Node& node);
  /// Keeps the name, or takes it again if it is vacant. It never ousts another:
  /// two nodes that cannot reach each other would take turns for ever.
  [[nodiscard]] Status renew();
  void end();

  [[nodiscard]] std::chrono::milliseconds renewal_interval() const { return interval_of(length_); }

 private:
  [[nodiscard]] static std::chrono::milliseconds interval_of(std::chrono::milliseconds length) {
    return length / kRenewalsPerLease;
  }

  [[nodiscard]] Status establish(Node* judge);
  [[nodiscard]] Status confirm_dead(Node& judge, const Entry& holder);
  [[nodiscard]] Status confirm_unrenewed(const Entry& holder);
  [[nodiscard]] tl::unexpected<Error> held_by(const Entry& holder, std::string_view who) const;

  std::shared_ptr<Etcd> etcd_;
  std::string key_;
  std::function<Address()> address_;
  std::string held_;               // The value that etcd is known to have had from us last.
  std::set<std::string> offered_;  // Every value that it may have.
  std::chrono::seconds length_;
  LeaseId lease_ = LeaseId::none;
  unsigned renewals_ = 0;
};

}  // namespace stile::registry
