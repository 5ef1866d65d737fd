#include "node/roster.hpp"

#include <algorithm>

#include "node/inbound/session.hpp"
#include "node/outbound/outbound.hpp"

namespace stile::node {
namespace {

LaneTotals& lane_totals(Snapshot& totals, std::size_t lane) {
  if (lane >= totals.lanes.size()) totals.lanes.resize(lane + 1);
  return totals.lanes[lane];
}

OriginSnapshot add_up(const Session& session, Snapshot& totals) {
  Session::Figures figures = session.describe();
  OriginSnapshot snapshot = std::move(figures.snapshot);
  totals.counters += figures.counters;
  for (std::size_t lane = 0; lane < snapshot.lanes.size(); ++lane) {
    lane_totals(totals, lane).received_bytes += snapshot.lanes[lane].received_bytes;
  }
  return snapshot;
}

}  // namespace

void Roster::add(const std::shared_ptr<Outbound>& endpoint) {
  const std::lock_guard lock(mutex_);
  endpoints_.emplace(endpoint.get(), Member{endpoint, ++last_endpoint_});
}

void Roster::remove(const Outbound& endpoint) {
  const std::lock_guard lock(mutex_);
  const auto entry = endpoints_.extract(&endpoint);
  if (!entry) return;
  endpoint.add_to(departed_);
  departed_fallback_bytes_ += endpoint.fallback_bytes();
}

std::shared_ptr<Outbound> Roster::any_endpoint() const {
  const std::lock_guard lock(mutex_);
  return endpoints_.empty() ? nullptr : endpoints_.begin()->second.endpoint;
}

std::vector<std::shared_ptr<Outbound>> Roster::endpoints() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Outbound>> all;
  all.reserve(endpoints_.size());
  for (const auto& [key, member] : endpoints_) all.push_back(member.endpoint);
  return all;
}

std::vector<Roster::Member> Roster::members() const {
  const std::lock_guard lock(mutex_);
  std::vector<Member> all;
  all.reserve(endpoints_.size());
  for (const auto& [key, member] : endpoints_) all.push_back(member);
  return all;
}

lanes::NameDigest Roster::name_sought_at(const Address& peer) const {
  const std::lock_guard lock(mutex_);
  const Member* newest = nullptr;
  for (const auto& [endpoint, member] : endpoints_) {
    if (endpoint->claim() == lanes::kNoName || endpoint->peer() != peer) continue;
    if (newest == nullptr || member.id > newest->id) newest = &member;
  }
  return newest != nullptr ? newest->endpoint->claim() : lanes::kNoName;
}

std::shared_ptr<Session> Roster::session(Context& context, OriginId endpoint,
                                         const SocketAddress& peer, const SocketAddress& source,
                                         protocol::SessionId named) {
  const std::lock_guard lock(mutex_);
  if (const auto found = sessions_.find(endpoint); found != sessions_.end()) return found->second;
  const protocol::SessionId id = session_ids_.choose(named);
  auto session = std::make_shared<Session>(context, id, ++last_session_, peer, source);
  sessions_.emplace(endpoint, session);
  return session;
}

std::vector<std::shared_ptr<Session>> Roster::sessions() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Session>> all;
  all.reserve(sessions_.size());
  for (const auto& [key, session] : sessions_) all.push_back(session);
  return all;
}

std::vector<std::shared_ptr<Session>> Roster::sessions_of(const lanes::PublicKey& node) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Session>> found;
  for (auto at = sessions_.lower_bound({.node = node});
       at != sessions_.end() && at->first.node == node; ++at) {
    found.push_back(at->second);
  }
  return found;
}

std::vector<std::pair<OriginId, std::shared_ptr<Session>>> Roster::entries() const {
  const std::lock_guard lock(mutex_);
  return {sessions_.begin(), sessions_.end()};
}

std::vector<OriginId> Roster::origins() const {
  const std::lock_guard lock(mutex_);
  std::vector<OriginId> all;
  all.reserve(sessions_.size());
  for (const auto& [endpoint, session] : sessions_) all.push_back(endpoint);
  return all;
}

std::shared_ptr<Session> Roster::forget_if_gone(OriginId endpoint, Instant before) {
  const std::lock_guard lock(mutex_);
  const auto found = sessions_.find(endpoint);
  if (found == sessions_.end()) return nullptr;
  const std::shared_ptr<Session>& session = found->second;
  // If nobody else refers to it, nobody has its lock.
  if (session.use_count() > 1 || session->last_hangup() >= before || session->has_hung_put())
    return session;
  if (cut_offs_ && session->was_cut_off()) cut_offs_->insert(endpoint.node);
  session_ids_.forget(endpoint.group(), session->id());
  add_up(*session, departed_);
  return std::move(sessions_.extract(found).mapped());
}

void Roster::remember_cut_offs() {
  const std::lock_guard lock(mutex_);
  if (!cut_offs_) cut_offs_.emplace();
}

bool Roster::take_cut_off(const lanes::PublicKey& node) {
  const std::lock_guard lock(mutex_);
  return cut_offs_ && cut_offs_->erase(node) > 0;
}

void Roster::clear() {
  const std::lock_guard lock(mutex_);
  for (const auto& [endpoint, session] : sessions_)
    session_ids_.forget(endpoint.group(), session->id());
  sessions_.clear();
}

void Roster::count(std::uint64_t Counters::*counter) {
  const std::lock_guard lock(mutex_);
  ++(departed_.counters.*counter);
}

// Every new connection needs the roster, so it is not kept while waiting for the lock of
// each peer in turn. One that departs meanwhile is in these lists and not in the totals.
void Roster::describe(Snapshot& snapshot) const {
  std::vector<Member> endpoints;
  std::vector<std::shared_ptr<Session>> sessions;
  std::unique_lock lock(mutex_);
  for (const auto& [key, member] : endpoints_) endpoints.push_back(member);
  for (const auto& [key, session] : sessions_) sessions.push_back(session);
  snapshot.counters = departed_.counters;
  snapshot.fence_waits = departed_.fence_waits;
  for (std::size_t lane = 0; lane < departed_.lanes.size(); ++lane) {
    lane_totals(snapshot, lane) = departed_.lanes[lane];
  }
  lock.unlock();

  for (const Member& member : endpoints) {
    if (!member.endpoint->is_unreported())
      snapshot.endpoints.emplace_back(member.endpoint->describe()).id = member.id;
    member.endpoint->add_to(snapshot);
  }
  for (const auto& session : sessions) snapshot.origins.push_back(add_up(*session, snapshot));

  // How a sum is rounded depends on the order of its terms, which changes as endpoints come and
  // go. Prometheus takes the least fall for a restart.
  lock.lock();
  highest_wait_total_ = std::max(highest_wait_total_, snapshot.fence_waits.total);
  snapshot.fence_waits.total = highest_wait_total_;
  lock.unlock();  // The lists may hold the last reference to a session.
}

std::uint64_t Roster::fallback_bytes() const {
  std::vector<Member> endpoints;
  std::unique_lock lock(mutex_);
  for (const auto& [key, member] : endpoints_) endpoints.push_back(member);
  std::uint64_t bytes = departed_fallback_bytes_;
  lock.unlock();  // As in describe().
  for (const Member& member : endpoints) bytes += member.endpoint->fallback_bytes();
  return bytes;
}

}  // namespace stile::node
