// The pins of pulls and loans, and how a revocation takes them back.
//
// Such a pin can wait for the peer, and the protocol gives it up only under its session's lock,
// which a handler that revokes is holding. So the real pin is kept here, and the protocol has a
// stand-in. A revocation closes the mover itself, and then lets go of the real one.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "movers/mover.hpp"
#include "protocol/target_memory.hpp"

namespace stile::node {

class Recalls;

/// One connection's. Any thread may use it, and it lasts while a stand-in does.
class MoverPins final : public boost::intrusive::list_base_hook<>,
                        public std::enable_shared_from_this<MoverPins>,
                        private protocol::Regions {
 public:
  /// `wake` tells the connection that its mover has been closed.
  MoverPins(Recalls& recalls, std::shared_ptr<movers::Mover> mover, std::function<void()> wake);
  MoverPins(const MoverPins&) = delete;
  MoverPins& operator=(const MoverPins&) = delete;
  ~MoverPins();

  [[nodiscard]] protocol::RegionPin keep(protocol::RegionPin pin);
  void stop_waking();

 private:
  friend class Recalls;

  /// Once `pin` has gone, the two pointers are good only for comparing.
  struct Entry {
    const protocol::RegionView* view = nullptr;
    const protocol::RegionView* region = nullptr;  ///< The registration that it is a view of.
    protocol::RegionPin pin;
    std::size_t stand_ins = 0;
    Instant recalled_at = kNever;
  };

  protocol::RegionView* pin(RegionKey /*key*/) override { return nullptr; }
  void unpin(protocol::RegionView& view, bool signalled) override;

  void recall(const protocol::RegionView& view, Instant now, bool may_wake);
  [[nodiscard]] bool may_still_touch(const protocol::RegionView& region) const;

  Recalls& recalls_;
  const std::shared_ptr<movers::Mover> mover_;
  mutable std::mutex mutex_;
  std::function<void()> wake_;
  std::vector<Entry> entries_;
  std::shared_ptr<MoverPins> self_;  // While it has entries.
};

/// All of a node's MoverPins.
class Recalls {
 public:
  /// To be called again and again while a revoked region or grant is pinned. Its pulls and loans
  /// get a millisecond to end, and then their movers are closed. It never sleeps.
  void recall(const protocol::RegionView& view);
  /// A mover that had that registration has failed to close, and its pin has been given up.
  [[nodiscard]] bool is_in_doubt(const protocol::RegionView& region) const;
  /// Before the connections' threads go.
  void stop_waking();

 private:
  friend class MoverPins;

  mutable std::mutex mutex_;
  boost::intrusive::list<MoverPins> all_;
  bool may_wake_ = true;
  std::atomic<bool> has_given_up_{false};  // Ever.
};

}  // namespace stile::node
