// A node: the agent that serves this process's memory, and the source of endpoints.
#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "stile/address.hpp"
#include "stile/completion.hpp"
#include "stile/config.hpp"
#include "stile/doorbell.hpp"
#include "stile/endpoint.hpp"
#include "stile/error.hpp"
#include "stile/fault.hpp"
#include "stile/lane_watch.hpp"
#include "stile/process_local.hpp"
#include "stile/region.hpp"
#include "stile/snapshot.hpp"

namespace stile {

namespace node {
class Agent;
}

/// Values by name. RegionHandle::parse tells which of them are regions.
using Publications = std::map<std::string, std::string, std::less<>>;

/// The node's own threads apply what peers send; the application takes no part.
/// Every member may be called from any thread.
///
/// Destroying it closes its endpoints, which cancels their work, and revokes its
/// regions. Their handles may outlive it.
///
/// A node does not survive fork(). In the child, calls on it and on all that came
/// from it give `closed`, or do nothing. Destroying them there, as exit() may, does
/// nothing to the parent. The child may start a node of its own.
class Node {
 public:
  /// Listens on every lane and starts the I/O threads.
  [[nodiscard]] static Result<Node> start(const Config& config);

  Node(Node&&) noexcept;
  Node& operator=(Node&&) noexcept;
  ~Node();

  /// What peers pass to connect().
  [[nodiscard]] const Address& address() const;

  /// Opens `memory` to whoever learns the region's handle. The memory, and the
  /// doorbell if one is given, must stay valid until the region is revoked.
  /// Registering touches no page, and regions may overlap. Memory that is not
  /// writable can be given Rights::read alone, and what is not readable nothing:
  /// `invalid_argument`. See Region for what else is required of the memory.
  ///
  /// Peers call its first byte `first_offset`: give its address, and they can use
  /// this process's pointers as offsets.
  [[nodiscard]] Result<Region> register_region(std::span<std::byte> memory,
                                               Rights rights = Rights::all,
                                               Doorbell* doorbell = nullptr,
                                               std::uint64_t first_offset = 0);

  /// Returns at once; lanes connect when there is work for them. Every call
  /// makes a new endpoint, with an order, an error and lanes of its own. If the
  /// address is not valid, every operation on the endpoint says so.
  ///
  /// Given one lane, it sends its first work over that and learns the peer's others
  /// as it connects, unless a relay or NAT is in between. A node that has come by one of
  /// the peer's old ports is not taken for it. docs/discovery.md has both rules.
  [[nodiscard]] Endpoint connect(const Address& peer);
  [[nodiscard]] Endpoint connect(const Address& peer, const CompletionQueue& completions);

  /// Where completions go unless connect() was given a queue. A thread that may
  /// still be waiting when the node is destroyed needs a copy of its own.
  [[nodiscard]] const CompletionQueue& completions() const;

  /// Posts a short text, usually a region's handle, for every admitted peer to
  /// look up. An empty value withdraws the name. All entries share 16 KiB.
  [[nodiscard]] Status publish(std::string_view name, std::string_view value);

  // The next three ask a peer. Unlike everything else they wait for the network:
  // two seconds, and then peer_failed, if the peer does not answer.

  /// Learns all of a peer's lanes from the "host:port" of any one. The host may be
  /// a name. That lane must be up; given several, joined by commas, one must be.
  [[nodiscard]] Result<Address> resolve(std::string_view host_port);

  /// One thing that a peer has published.
  [[nodiscard]] Result<std::string> lookup(const Address& peer, std::string_view name);

  /// Everything that a peer has published, as it was at one moment.
  [[nodiscard]] Result<Publications> published(const Address& peer);

  /// The fault is in force when this returns.
  [[nodiscard]] Status inject(const Fault& fault);
  void clear_faults();

  [[nodiscard]] Snapshot snapshot() const;

  /// Every change in a lane from now on; the routine ones only if asked for.
  [[nodiscard]] LaneWatch watch_lanes(bool routine = false);

 private:
  explicit Node(std::unique_ptr<node::Agent> agent);
  detail::ProcessLocal<node::Agent> agent_;
};

}  // namespace stile
