// The task that accepts one lane's connections, and keeps strangers from crowding
// out peers.
#pragma once

#include <deque>
#include <memory>

#include "node/context.hpp"
#include "node/inbound_connection.hpp"

namespace stile::node {

class Listener final : public Task {
 public:
  Listener(Context& context, lanes::Socket socket, unsigned lane);

  Next run(std::uint32_t events) override;

 private:
  void forget_acquaintances();
  void turn_away_oldest(std::size_t count);

  Context& context_;
  lanes::Socket socket_;
  unsigned lane_;
  std::size_t max_strangers_;
  std::deque<std::weak_ptr<InboundConnection>> strangers_;  // Oldest first.
};

}  // namespace stile::node
