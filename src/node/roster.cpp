#include "node/roster.hpp"

#include "node/outbound.hpp"
#include "node/session.hpp"

namespace stile::node {

void Roster::add(const std::shared_ptr<Outbound>& endpoint) {
  const std::lock_guard lock(mutex_);
  endpoints_.emplace(endpoint.get(), endpoint);
}

void Roster::remove(const Outbound& endpoint) {
  const std::lock_guard lock(mutex_);
  const auto entry = endpoints_.extract(&endpoint);
  if (entry) departed_ += entry.mapped()->counters();
}

std::vector<std::shared_ptr<Outbound>> Roster::endpoints() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Outbound>> all;
  all.reserve(endpoints_.size());
  for (const auto& [key, endpoint] : endpoints_) all.push_back(endpoint);
  return all;
}

std::shared_ptr<Session> Roster::session(Context& context, protocol::EndpointId endpoint,
                                         const SocketAddress& peer) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Session>& session = sessions_[endpoint];
  if (!session) {
    last_session_ = protocol::successor(last_session_);
    session = std::make_shared<Session>(context, last_session_, peer);
  }
  return session;
}

std::vector<std::shared_ptr<Session>> Roster::sessions() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Session>> all;
  all.reserve(sessions_.size());
  for (const auto& [key, session] : sessions_) all.push_back(session);
  return all;
}

void Roster::forget_sessions(Instant before) {
  const std::lock_guard lock(mutex_);
  std::erase_if(sessions_, [&](const auto& entry) {
    const std::shared_ptr<Session>& session = entry.second;
    if (session.use_count() > 1 || session->last_hangup() >= before) return false;
    departed_ += session->counters();
    return true;
  });
}

void Roster::clear() {
  const std::lock_guard lock(mutex_);
  sessions_.clear();
}

void Roster::count_refusal() {
  const std::lock_guard lock(mutex_);
  ++departed_.connections_refused;
}

void Roster::describe(Snapshot& snapshot) const {
  const std::lock_guard lock(mutex_);
  snapshot.counters = departed_;
  for (const auto& [key, endpoint] : endpoints_) {
    snapshot.counters += endpoint->counters();
    snapshot.endpoints.push_back(endpoint->describe());
  }
  for (const auto& [key, session] : sessions_) {
    snapshot.counters += session->counters();
    snapshot.origins.push_back(session->describe());
  }
}

}  // namespace stile::node
