// The task that accepts one lane's connections, and keeps strangers from crowding
// out peers.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "node/context.hpp"
#include "node/inbound/inbound_connection.hpp"

namespace stile::node {

class Listener final : public Task {
 public:
  Listener(Context& context, lanes::Socket socket, unsigned lane, std::size_t lane_count);
  ~Listener() override;

  [[nodiscard]] const lanes::Socket& socket() const { return socket_; }
  /// From any thread. So many listeners, with this one, share the lane's places for strangers.
  void share_lane_among(unsigned listeners) { listeners_ = listeners; }
  /// From any thread, once it has been adopted. The connections that it has accepted go on.
  void retire();
  /// Another listener has a duplicate of its socket, which must go on listening.
  void hand_over() { handed_over_ = true; }

  Next run(std::uint32_t events) override;
  Instant put_off_timer(Instant at) noexcept override;

 private:
  struct Stranger {
    std::weak_ptr<InboundConnection> connection;
    Instant accepted_at;
    bool vouched_for = false;  ///< When it came up to be turned away.
  };

  [[nodiscard]] Next accept_some();
  [[nodiscard]] tl::expected<lanes::Socket, int> next_dial();
  [[nodiscard]] std::size_t places(Instant now) const;
  [[nodiscard]] Duration fair_chance(std::size_t places) const;
  void forget_acquaintances();
  /// Whether it told any to go.
  bool turn_away_oldest(std::size_t count, Duration chance, std::size_t places);

  Context& context_;
  lanes::Socket socket_;
  lanes::Socket next_;  // Taken from the backlog, to find that it has to wait.
  const unsigned lane_;
  const std::size_t lane_count_;
  std::atomic<unsigned> listeners_{1};
  bool awaits_dials_ = false;  // Its socket will wake it, and its timer is only for strangers.
  Instant ran_at_{};
  bool dialled_ = false;
  std::atomic<bool> retired_{false};
  std::atomic<bool> handed_over_{false};
  std::vector<Stranger> strangers_;  // Oldest first.
  std::size_t futility_ = 0;         // It rises while nearly all accepted have to be turned away.
  Instant flooded_until_{};
  Instant doubted_until_{};  // Each voucher that no hello has followed puts it off.
};

}  // namespace stile::node
