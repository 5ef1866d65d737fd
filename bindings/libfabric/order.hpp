// What makes a fence hold across the addresses of a libfabric endpoint.
//
// **The invariant.** An operation that is fenced, or follows a fence, leaves only when each earlier
// one is ahead of it on its own Stile endpoint, or has succeeded, or has failed and was
// acknowledged before this one was posted, or is shown to be for another node. While one is pending
// it waits, and if one has failed it is cancelled. Only kinship() can show that two are for
// different nodes.
//
// This is judged from the record as each operation is about to leave. Nothing is passed from Peer
// to Peer, so it holds whichever of them the PeerTable has joined, or failed to.
#pragma once

#include <rdma/fabric.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "keys.hpp"
#include "operation.hpp"
#include "spellings.hpp"

namespace stile::fabric {

class Peer;

/// The record of one index. Its times are the numbers of operations.
struct Route {
  static constexpr std::uint64_t kNever = UINT64_MAX;

  Spelling spelling;
  std::shared_ptr<const NodeName> node{};  ///< As the last one that it led to listed itself.
  std::uint64_t met_at = 0;                ///< That node was running before this was posted,
  std::uint64_t alive_until = 0;           ///< and after the one before this was.
  bool was_listed = false;  ///< Some node that it led to has listed all of its lanes.

  Keys keys{};
  /// Only these can have one of its keys. They all have this one list, and it is on it too.
  std::shared_ptr<std::vector<Route*>> sharers{};
  std::uint64_t untried_until = 0;  ///< From this one on, every key had worked before,
  std::uint64_t keyless_until = 0;  ///< and from this one on, every fence had a key.

  Peer* peer = nullptr;  ///< Which has those that are pending.
  std::deque<std::uint64_t> pending{};
  std::deque<std::uint64_t> pending_fences{};
  std::uint64_t first_failed = kNever;
  std::uint64_t first_failed_fence = kNever;
  std::uint64_t acknowledged_at = kNever;

  bool waits = false;
  std::vector<const Route*> kin{};  ///< Those that are not apart from it, as of `edition`.
  std::uint64_t edition = 0;
  std::uint64_t changed_in = 0;  ///< The last edition in which it may have become another's kin.
  bool is_gone = false;          ///< It bars nothing, but others may still point to it.
};

/// All of it needs the domain's lock.
class Order {
 public:
  enum class Verdict : std::uint8_t { go, wait, cancel };

  /// Numbers and records an operation that the peer is about to accept.
  void enter(fi_addr_t index, const Spelling& spelling, Peer& peer, Operation& operation);
  /// Undoes that.
  static void withdraw(Route& route, std::uint64_t number) noexcept;
  /// For an operation whose Peer is no stranger. After a wait, wake() advances that Peer.
  [[nodiscard]] Verdict judge(const Operation& operation);
  void settle(const Operation& operation) noexcept;
  /// Does nothing unless something has been settled, answered or handed over since the last.
  void wake() noexcept;

  /// What one Peer had is now with another, or with itself since its node has answered.
  void hand_over(const Peer& from, Peer& to) noexcept;

  /// Makes room, so that remove() cannot fail.
  void reserve() { past_.reserve(past_.size() + 1); }
  void remove(fi_addr_t index) noexcept;
  /// Every error entry has been read. That acknowledges those of indices that have been removed.
  void acknowledge_removed() noexcept;
  void acknowledge_all();

 private:
  void hear(Route& route) noexcept;
  void note_key(Route& route, std::uint64_t key);
  void list_kin(Route& route) const;
  void prune() noexcept;
  void sweep() noexcept;

  using Routes = std::vector<std::unique_ptr<Route>>;
  Routes by_index_;
  Routes past_;  // Removed, or copied when acknowledged. Earlier work may still be held.
  Routes gone_;
  std::uint64_t posted_ = 0;
  std::uint64_t edition_ = 1;  // Changes whenever two routes may have become kin.
  bool any_waits_ = false;
  bool is_waking_ = false;
  bool has_news_ = false;
};

}  // namespace stile::fabric
