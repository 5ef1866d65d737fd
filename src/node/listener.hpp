// The task that accepts one lane's connections, and keeps strangers from crowding
// out peers.
#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "node/context.hpp"
#include "node/inbound_connection.hpp"

namespace stile::node {

class Listener final : public Task {
 public:
  Listener(Context& context, lanes::Socket socket, unsigned lane, std::size_t lane_count);

  [[nodiscard]] const lanes::Socket& socket() const { return socket_; }
  /// From any thread, once it has been adopted. The connections that it has accepted go on.
  void retire();

  Next run(std::uint32_t events) override;

 private:
  void forget_acquaintances();
  void turn_away_oldest(std::size_t count);

  Context& context_;
  lanes::Socket socket_;
  unsigned lane_;
  std::size_t max_strangers_;
  bool dialled_ = false;
  std::atomic<bool> retired_{false};
  std::deque<std::weak_ptr<InboundConnection>> strangers_;  // Oldest first.
};

}  // namespace stile::node
