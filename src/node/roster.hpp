// Who the node is talking to. It is consulted when endpoints and connections come
// and go, never on the way of an operation.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "lanes/identity.hpp"
#include "lanes/key_pair.hpp"
#include "protocol/ids.hpp"
#include "protocol/session_ids.hpp"
#include "stile/snapshot.hpp"
#include "values/time.hpp"

namespace stile::node {

struct Context;
class Outbound;
class Session;

/// Whose a session is. An endpoint's id is no secret, so it counts only together with the key that
/// its node has proved to be its own.
struct OriginId {
  protocol::EndpointId endpoint{};
  lanes::PublicKey node{};

  /// So one node's debt does not hang up on the first contacts of all.
  [[nodiscard]] protocol::SessionIds::Group group() const { return node.front(); }

  friend bool operator==(const OriginId&, const OriginId&) = default;
  /// One node's are together.
  friend bool operator<(const OriginId& a, const OriginId& b) {
    return a.node != b.node ? a.node < b.node : a.endpoint < b.endpoint;
  }
};

class Roster {
 public:
  struct Member {
    std::shared_ptr<Outbound> endpoint;
    std::uint64_t id = 0;  ///< As in a snapshot.
  };

  Roster() { departed_.lanes.reserve(kMaxLanes); }

  void add(const std::shared_ptr<Outbound>& endpoint);
  /// These two take no memory, so that closing needs none.
  void remove(const Outbound& endpoint);
  [[nodiscard]] std::shared_ptr<Outbound> any_endpoint() const;
  [[nodiscard]] std::vector<std::shared_ptr<Outbound>> endpoints() const;
  [[nodiscard]] std::vector<Member> members() const;
  /// The name of the newest open endpoint that a name led to just this address, or kNoName.
  [[nodiscard]] lanes::NameDigest name_sought_at(const Address& peer) const;

  /// The session with this endpoint of a peer's, which is begun if there is none.
  /// `peer` is the name that it claims, and `source` where its first connection came from.
  /// `named` is the hello's. It is not forgotten while anyone else refers to it.
  [[nodiscard]] std::shared_ptr<Session> session(Context& context, OriginId endpoint,
                                                 const SocketAddress& peer,
                                                 const SocketAddress& source = {},
                                                 protocol::SessionId named = {});
  /// For the calls that any thread may make.
  [[nodiscard]] protocol::SessionIds& session_ids() { return session_ids_; }
  [[nodiscard]] std::vector<std::shared_ptr<Session>> sessions() const;
  [[nodiscard]] std::vector<std::shared_ptr<Session>> sessions_of(
      const lanes::PublicKey& node) const;
  /// All of them, each with the endpoint that it is with.
  [[nodiscard]] std::vector<std::pair<OriginId, std::shared_ptr<Session>>> entries() const;
  /// The endpoints that the sessions are with.
  [[nodiscard]] std::vector<OriginId> origins() const;
  /// Forgets the session if it has had no connection since `before`. It is returned either
  /// way, so that freeing it, which can take milliseconds, is not done under the lock.
  [[nodiscard]] std::shared_ptr<Session> forget_if_gone(OriginId endpoint, Instant before);
  void clear();
  /// From now on it remembers which nodes had a session that was cut off when it was forgotten.
  void remember_cut_offs();
  /// True once for each such time.
  [[nodiscard]] bool take_cut_off(const lanes::PublicKey& node);

  /// What the sessions that have no connection remember, together. They keep it up to date.
  [[nodiscard]] std::atomic<std::size_t>& departed_bytes() { return departed_bytes_; }

  /// For what happens outside any endpoint or session.
  void count(std::uint64_t Counters::*counter);
  void describe(Snapshot& snapshot) const;
  /// Payload that endpoints, open or closed, have sent to lanes that their peers call fallbacks.
  [[nodiscard]] std::uint64_t fallback_bytes() const;

  /// Guards what each session gave when it was last described. No other lock is taken under it.
  [[nodiscard]] std::mutex& described_mutex() { return described_mutex_; }

 private:
  std::atomic<std::size_t> departed_bytes_{0};
  mutable std::mutex mutex_;
  std::unordered_map<const Outbound*, Member> endpoints_;
  std::uint64_t last_endpoint_ = 0;
  // Peers choose the ids, and could choose ones that collide in a hash table.
  std::map<OriginId, std::shared_ptr<Session>> sessions_;
  std::optional<std::set<lanes::PublicKey>> cut_offs_;
  protocol::SessionIds session_ids_;
  std::uint64_t last_session_ = 0;
  Snapshot departed_;  // The totals of the endpoints and sessions that are no more.
  std::uint64_t departed_fallback_bytes_ = 0;
  mutable std::chrono::duration<double> highest_wait_total_{};
  std::mutex described_mutex_;
};

}  // namespace stile::node
