// Keeps the node's listeners, its address and its PortTable in step with the machine's ports.
//
// It has a thread of its own, which sleeps until netlink says that something has changed:
// asking the kernel about links can wait for a driver, which an I/O thread must never do.
// Nothing announces that the table of neighbours is filling, so it looks at that now and then.
// A node that is all on loopback or wildcards has no thread and no netlink socket.
#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "lanes/ports/neighbours.hpp"
#include "lanes/ports/ranks.hpp"
#include "node/context.hpp"
#include "node/directory.hpp"
#include "node/inbound/listener.hpp"

namespace stile::node {

class PortKeeper {
 public:
  /// Listens on every lane that it can.
  [[nodiscard]] static Result<std::unique_ptr<PortKeeper>> start(Context& context,
                                                                 Directory& directory,
                                                                 const Config& config);

  /// Where it would listen, or why it may not.
  [[nodiscard]] static Result<std::vector<ports::PortName>> names_in(const Config& config);

  PortKeeper(Context& context, Directory& directory) : context_(context), directory_(directory) {}
  PortKeeper(const PortKeeper&) = delete;
  PortKeeper& operator=(const PortKeeper&) = delete;
  ~PortKeeper();

  /// As Node::set_lane_enabled(), from any thread.
  [[nodiscard]] Status set_enabled(unsigned lane, bool enabled);

 private:
  struct Lane {
    std::optional<SocketAddress> at;  // What the node's address has of it.
    // Stays while the port is down, and so keeps its number, unless another card gets its address.
    std::shared_ptr<Listener> listener;
    std::shared_ptr<Listener> bound;  // For what comes in by the lane's own card.
    unsigned bound_index = 0;         // That card's.
    bool has_any_port = false;        // Its settings leave the port to us.
  };

  // Until the thread starts, and then under the lock.
  [[nodiscard]] Status read_names(const Config& config);
  [[nodiscard]] Status open(const Config& config);
  [[nodiscard]] Status listen(unsigned lane, ports::Port& port);
  [[nodiscard]] Status listen_at(unsigned lane, const SocketAddress& at);
  void hand_over_listeners(const std::vector<ports::Port>& ports);
  void give_up_moved_addresses(const std::vector<ports::Port>& ports, const ports::Host& host);
  void add_listener(std::shared_ptr<Listener>& slot, lanes::Socket socket, unsigned lane);
  void retire(std::shared_ptr<Listener>& slot);
  void publish(ports::Host host, std::vector<ports::Port> ports);
  void issue_address();
  [[nodiscard]] bool fills_range_at(const SocketAddress& at) const;
  void follow();
  [[nodiscard]] bool refresh();
  void watch_neighbours();

  Context& context_;
  Directory& directory_;
  std::mutex mutex_;
  std::vector<ports::Port> surveyed_;   // As the machine has them, disabled or not.
  std::vector<ports::PortName> names_;  // A port of 0 is replaced by the one that it got.
  ports::PortRange range_;
  std::vector<Lane> lanes_;
  std::vector<std::shared_ptr<Listener>> unadopted_;  // Until the address has their lanes.
  std::optional<ports::HostChanges> changes_;         // Empty in a sandbox without netlink.
  std::array<std::optional<ports::NeighbourTable>, 2> neighbours_;  // IPv6's and IPv4's.
  os::File stop_signal_;
  std::thread thread_;
};

}  // namespace stile::node
