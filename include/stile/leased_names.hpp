// Names as leases, for transfers whose addresses do not say which process they are meant for.
#pragma once

#include <chrono>
#include <cstddef>
#include <memory>
#include <span>
#include <stop_token>
#include <string_view>

#include "stile/region.hpp"
#include "stile/registry.hpp"

namespace stile {

namespace registry {
class Confirmations;
}

/// A node's own name, and its leases on the names of its peers. Handles need none of this, since
/// they name their owner. It serves raw addresses, as the Mooncake engine's.
///
/// A transfer may begin only within the lease's length of two moments: when this node asked etcd
/// and was told that the holder has the name, and when the holder last renewed it in good time.
/// A successor waits for longer than that before it offers memory. So no transfer that is meant for
/// a successor reaches the process that it has replaced, whoever is paused or cut off. In return,
/// transfers fail once an outage of etcd outlasts the lease.
///
/// Any thread may use it. It does not survive fork().
class LeasedNames {
 public:
  /// What a holder tells of its hold on a name.
  static constexpr std::size_t kStandingBytes = 16;
  /// A get of a holder's standing, followed by one of its kNodeClock.
  using Answer = std::span<const std::byte, kStandingBytes + sizeof(std::int64_t)>;

  struct Holder {
    Endpoint endpoint;   ///< As from Registry::connect().
    RegionKey standing;  ///< Of kStandingBytes in the holder. No other claim has the same.
  };

  /// In a longer wait etcd may checkpoint a successor's lease, and that can hide a restore from it.
  static constexpr std::chrono::minutes kLongest{4};

  /// As Registry::claim(). `length` must be from three of the registry's renewals to kLongest, and
  /// the same as at every other node that leases names under the prefix: `invalid_argument`.
  [[nodiscard]] static Result<LeasedNames> claim(const Registry& registry, Node& node,
                                                 std::string_view name,
                                                 std::chrono::milliseconds length);

  /// Returns the lease's length and two renewals after the claim, when no transfer to an earlier
  /// holder can begin any more. Offer no memory before. The wait begins afresh if etcd loses
  /// the claim, or gets a new leader. It fails if the name has been taken since, or if etcd then
  /// stays away for a lease, or keeps changing its leader.
  [[nodiscard]] Status outlast_predecessor(const std::stop_token& stop = {}) const;

  /// Asks etcd who has the name, asks that node, and takes a lease, which a thread then renews.
  /// It waits four renewals for a holder that has been out of touch with etcd, then `try_again`.
  [[nodiscard]] Result<Holder> connect(Node& node, std::string_view name,
                                       const CompletionQueue& completions,
                                       const std::stop_token& stop = {}) const;

  /// Whether a transfer to that holder may begin now. If not, connect() again. It never waits.
  /// `asked_at` is this machine's CLOCK_BOOTTIME before the gets were issued, which is best done
  /// in a round trip that the transfer makes anyway.
  [[nodiscard]] bool may_begin(std::string_view name, RegionKey standing,
                               std::chrono::nanoseconds asked_at, Answer answer) const;

  /// Withdraws the node's name, and ends its leases. The destructor does the same.
  void release();

 private:
  LeasedNames(const Registry& registry, NameClaim claim, std::chrono::milliseconds length);

  Registry registry_;
  NameClaim claim_;
  std::chrono::milliseconds length_;
  std::chrono::steady_clock::time_point claimed_at_ = std::chrono::steady_clock::now();
  detail::ProcessLocal<registry::Confirmations> confirmations_;
};

}  // namespace stile
