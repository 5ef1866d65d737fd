// Who the node is talking to. It is consulted when endpoints and connections come
// and go, never on the way of an operation.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "protocol/ids.hpp"
#include "stile/snapshot.hpp"
#include "values/time.hpp"

namespace stile::node {

struct Context;
class Outbound;
class Session;

class Roster {
 public:
  void add(const std::shared_ptr<Outbound>& endpoint);
  void remove(const Outbound& endpoint);
  [[nodiscard]] std::vector<std::shared_ptr<Outbound>> endpoints() const;

  /// The session with this endpoint of a peer's, which is begun if there is none.
  /// It is not forgotten while anyone else refers to it.
  [[nodiscard]] std::shared_ptr<Session> session(Context& context, protocol::EndpointId endpoint,
                                                 const SocketAddress& peer);
  [[nodiscard]] std::vector<std::shared_ptr<Session>> sessions() const;
  /// Forgets the sessions that have had no connection since `before`.
  void forget_sessions(Instant before);
  void clear();

  void count_refusal();
  void describe(Snapshot& snapshot) const;

 private:
  mutable std::mutex mutex_;
  std::unordered_map<const Outbound*, std::shared_ptr<Outbound>> endpoints_;
  std::unordered_map<protocol::EndpointId, std::shared_ptr<Session>> sessions_;
  protocol::SessionId last_session_ = protocol::SessionId::unknown;
  Counters departed_;  // Of the endpoints and sessions that are no more.
};

}  // namespace stile::node
