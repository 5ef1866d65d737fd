// The node's registered memory, and how a revocation waits for copies under way.
#pragma once

#include <atomic>
#include <memory>
#include <shared_mutex>
#include <unordered_map>

#include "protocol/target_memory.hpp"
#include "stile/doorbell.hpp"

namespace stile::node {

class RegionTable;

class Registration : public protocol::RegionView {
 public:
  Registration(std::shared_ptr<RegionTable> table, const RegionView& view, Doorbell* doorbell)
      : RegionView(view),
        table_(std::move(table)),
        doorbell_(doorbell != nullptr ? *doorbell : own_doorbell_) {}

  [[nodiscard]] RegionTable& table() const { return *table_; }
  [[nodiscard]] Doorbell& doorbell() const { return doorbell_; }
  [[nodiscard]] bool is_revoked() const { return revoked_; }

 private:
  friend class RegionTable;

  /// Tells the threads that sleep with a pin to give it up.
  void announce_revocation();
  void await_unpinned() const;

  std::shared_ptr<RegionTable> table_;
  Doorbell own_doorbell_;
  Doorbell& doorbell_;
  // The memory and the doorbell are used only under a pin, or under the table's lock while the
  // region is in the table. Once it is out, no pin is added.
  std::atomic<std::uint32_t> pins_{0};
  std::atomic<bool> revoked_{false};
};

class RegionTable final : public protocol::Regions {
 public:
  /// Keys below this are never drawn, and are left for the node's own use.
  static constexpr std::uint64_t kReservedKeys = 16;

  /// Gives the region a key of its own.
  void add(Registration& region);
  /// Puts the region in the place of whichever has its key. That one is still to be revoked.
  void replace(Registration& region);
  void revoke(Registration& region);
  /// Revokes them all.
  void clear();

  protocol::RegionView* pin(RegionKey key) override;
  void unpin(protocol::RegionView& region, bool signalled) override;

  /// Of the application's.
  [[nodiscard]] std::size_t size() const;

 private:
  mutable std::shared_mutex mutex_;
  std::unordered_map<RegionKey, Registration*> regions_;
};

}  // namespace stile::node
