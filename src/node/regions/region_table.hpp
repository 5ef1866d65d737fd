// The node's registered memory, and how a revocation waits for copies under way.
#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/set.hpp>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <utility>
#include <vector>

#include "node/calls/issued_keys.hpp"
#include "node/devices/copy_client.hpp"
#include "node/grants/grant_table.hpp"
#include "node/regions/mover_pins.hpp"
#include "node/regions/pins.hpp"
#include "protocol/target_memory.hpp"
#include "stile/doorbell.hpp"
#include "stile/exposure.hpp"

namespace stile::node {

class CopyPump;
class Ledger;
class RegionTable;

class Registration : public protocol::RegionView,
                     public std::enable_shared_from_this<Registration> {
 public:
  Registration(std::shared_ptr<RegionTable> table, const RegionView& view, Doorbell* doorbell,
               std::shared_ptr<CopyPump> pump = {})
      : RegionView(view),
        table_(std::move(table)),
        pump_(std::move(pump)),
        doorbell_(doorbell != nullptr ? *doorbell : own_doorbell_),
        listens_(doorbell != nullptr) {}

  [[nodiscard]] RegionTable& table() const { return *table_; }
  [[nodiscard]] Doorbell& doorbell() const { return doorbell_; }
  /// That of its device, or null.
  [[nodiscard]] const CopyPump* pump() const { return pump_.get(); }
  /// Once no pin is left: device_failed if a copy that was given up may still land.
  [[nodiscard]] Status is_quiet() const;
  /// Null unless it is written by tickets.
  [[nodiscard]] Ledger* ledger() const { return ledger_.get(); }
  /// Whether that is its key with a ticket in it.
  [[nodiscard]] bool is_ticketed_as(RegionKey other) const;
  [[nodiscard]] bool is_revoked() const { return pins_.is_revoked(); }

  /// Before it is added to the table. It is kept until the region has been revoked.
  void hold(Exposure exposure) { exposure_ = std::move(exposure); }

  /// False if it has been revoked.
  [[nodiscard]] bool pin() { return pins_.pin(); }
  /// `signalled` says that an atomic was applied under this pin.
  void unpin(bool signalled);

 private:
  friend class RegionTable;

  /// Tells the threads that sleep with a pin to give it up.
  void announce_revocation();
  /// Once no pin is left. A second revocation waits for the first's.
  void withdraw_exposure();

  std::shared_ptr<RegionTable> table_;
  IssuedKeys::Entry among_issued_;
  std::shared_ptr<CopyPump> pump_;
  std::shared_ptr<Ledger> ledger_;
  std::mutex exposure_mutex_;
  Exposure exposure_;
  Doorbell own_doorbell_;
  Doorbell& doorbell_;
  // The memory and the doorbell are used only under a pin, or under the table's lock while the
  // region is not revoked.
  Pins pins_;

  boost::intrusive::set_member_hook<> among_listeners_;  // Under the table's lock.
  std::atomic<bool> listens_;
  std::atomic<std::uint64_t> alone_at_{0};  // The table's `enlisted_` when none overlapped this.
};

/// A registration as another key shows it, through a gate. Whoever has it pinned has the
/// registration pinned too.
class GatedView : public protocol::RegionView, public protocol::AccessCheck {
 public:
  GatedView(const GatedView&) = delete;
  GatedView& operator=(const GatedView&) = delete;

  /// Gives up the view, which may be gone on return. The registration is still to be unpinned.
  virtual void leave() = 0;
  [[nodiscard]] Registration& region() const { return *region_; }

 protected:
  explicit GatedView(std::shared_ptr<Registration> region)
      : RegionView(*region), region_(std::move(region)) {
    gate = this;
  }
  ~GatedView() = default;

 private:
  const std::shared_ptr<Registration> region_;
};

[[nodiscard]] Registration& registration_of(protocol::RegionView& view);

class RegionTable {
 public:
  /// Keys below this are never drawn, and are left for the node's own use.
  static constexpr std::uint64_t kReservedKeys = 16;
  static_assert(protocol::raw(kNodeClock.key) < kReservedKeys);

  [[nodiscard]] RegionKey draw_key(IssuedKeys::Entry& entry);
  [[nodiscard]] IssuedKeys& issued_keys() { return issued_keys_; }
  /// The node's incarnation, for its handles. It is set before any region is added.
  void set_owner(std::uint64_t owner) { owner_ = owner; }
  [[nodiscard]] std::uint64_t owner() const { return owner_; }

  /// Gives the region a key of its own.
  void add(Registration& region);
  /// Puts the region in the place of whichever has its key. That one is still to be revoked.
  void replace(Registration& region);
  /// Before any peer is told its key, which from then on lets it only be read.
  void require_tickets(Registration& region, std::shared_ptr<Ledger> ledger);
  void revoke(Registration& region);
  /// Revokes them all.
  void clear();

  // Regions may overlap, and an atomic that comes by one changes the memory of the others. Those
  // that have a caller's doorbell, or have been waited on, are *listeners*, and hear of it.
  /// Before a waiter's first look at its counter.
  void listen(Registration& region);
  /// After an atomic by `region`, rings the other listeners that hold its word. It takes the lock
  /// only if one may overlap the region.
  void ring_others(Registration& region, const std::byte* word);

  /// The key may have in it a ticket of `sender`, which is a process. A key that seems a guess ends
  /// the use of that process's tickets here, though not where its sessions have found a region.
  [[nodiscard]] std::shared_ptr<Registration> find(RegionKey key, std::uint64_t sender = 0) const;
  [[nodiscard]] Recalls& recalls() { return recalls_; }
  [[nodiscard]] GrantTable& grants() { return grants_; }
  [[nodiscard]] const GrantTable& grants() const { return grants_; }

  /// Of the application's.
  [[nodiscard]] std::size_t size() const { return size_.load(std::memory_order_relaxed); }

 private:
  /// By the bits of its size, and then by its start. So a search for overlaps need look no further
  /// back than each size can reach.
  struct Place {
    using type = std::pair<unsigned, std::uintptr_t>;
    type operator()(const Registration& region) const;
  };

  /// A sound writer may use the key of so many regions after their revocation, at no cost to its
  /// other writes.
  static constexpr std::size_t kRememberedRevocations = 1 << 15;

  void leave_a_mark(std::uint64_t stem);
  void enlist(Registration& region);
  /// Asks of each listener that overlaps `memory`, until the answer is yes. The list may change
  /// during a question, if that listener stays in it or the answer is yes.
  template <typename Test>
  bool any_listener_in(Bytes memory, const Test& test);

  std::uint64_t owner_ = 0;
  // Not a shared one, whose readers could keep a revocation waiting for as long as they overlap.
  mutable std::mutex mutex_;
  // I/O threads take this first, so that an application's thread has to get past only one of them.
  mutable std::mutex io_turn_;
  // By what a ticket leaves of the key. Null marks one that was revoked, and is not drawn again.
  std::unordered_map<std::uint64_t, Registration*> regions_;
  std::vector<std::uint64_t> marks_;  // A ring of those. It has no room before the first ledger.
  std::size_t marked_ = 0;            // Ever.
  std::weak_ptr<Ledger> ledger_;
  boost::intrusive::multiset<
      Registration, boost::intrusive::key_of_value<Place>,
      boost::intrusive::member_hook<Registration, decltype(Registration::among_listeners_),
                                    &Registration::among_listeners_>>
      listeners_;
  std::atomic<std::uint64_t> enlisted_{0};  // Ever.
  std::atomic<std::size_t> size_{0};
  GrantTable grants_;
  IssuedKeys issued_keys_;
  Recalls recalls_;
};

class RegionsUser : public CopyClient {
 public:
  /// The incarnation that its origin has proved.
  [[nodiscard]] virtual std::uint64_t origin_process() const = 0;

 protected:
  ~RegionsUser() = default;
};

/// One session's way to the regions, under that session's lock. To unpin with nothing signalled
/// needs none.
class SessionRegions final : public protocol::Regions {
 public:
  /// With no `session`, no region may be on a device, or be written by tickets.
  explicit SessionRegions(const RegionTable& table, RegionsUser* session = nullptr)
      : table_(table), session_(session) {}

  protocol::RegionView* pin(RegionKey key) override;
  void unpin(protocol::RegionView& region, bool signalled) override;
  void finish_unpinning() override;
  void changed(protocol::RegionView& region, const std::byte* word) override;
  std::optional<std::int64_t> read_clock(bool raw) override;
  tl::expected<std::unique_ptr<protocol::LandingBuffer>, Errc> take_buffer(
      protocol::Device& device) override;
  [[nodiscard]] bool is_in_doubt(const protocol::Device& device) const override;

  /// A region whose doorbell is to be rung, still pinned, or null. Waking the application takes
  /// so long that the caller does it once the other lanes are on their way, unless pin() has.
  [[nodiscard]] Registration* take_signalled() { return std::exchange(signalled_, nullptr); }
  /// Whether it has asked for any but the node's own. This needs no lock.
  [[nodiscard]] bool has_brought_work() const { return has_brought_work_; }

 private:
  template <typename Test>
  [[nodiscard]] protocol::RegionView* pin_recent(RegionKey key, const Test& matches);
  [[nodiscard]] protocol::RegionView* pin_grant(RegionKey key);

  const RegionTable& table_;
  RegionsUser* const session_;
  // A counter's and a few blocks', so that a stream of handoffs never takes the table's lock.
  std::array<std::shared_ptr<Registration>, 4> recent_;
  std::shared_ptr<GrantedRanges> recent_grant_;
  Registration* signalled_ = nullptr;
  std::atomic<bool> has_brought_work_{false};
};

}  // namespace stile::node
