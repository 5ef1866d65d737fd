#include "order.hpp"

#include <algorithm>
#include <new>
#include <utility>

#include "peer.hpp"

namespace stile::fabric {
namespace {

constexpr std::uint64_t kNever = Route::kNever;

enum class Kinship : std::uint8_t {
  apart,
  apart_by_keys,  ///< Work is for another node if its key has worked there.
  alike,
  same,
};

std::uint64_t first_of(const std::deque<std::uint64_t>& numbers) {
  return numbers.empty() ? kNever : numbers.front();
}

/// The first of its operations that a fence may have to heed.
std::uint64_t first_open(const Route& route) {
  return std::min(route.first_failed, first_of(route.pending));
}

void for_each_key(const Operation& operation, const auto& visit) {
  std::uint64_t last = 0;
  for (const Part& part : operation.parts) {
    const auto key = static_cast<std::uint64_t>(part.remote.key);
    if (key != 0 && key != std::exchange(last, key)) visit(key);
  }
}

/// Whether it has a key that was used by any address of that node.
bool has_a_key_of(const Route& route, const NodeName& node) {
  return std::ranges::any_of(*route.sharers, [&](const Route* sharer) {
    return !sharer->is_gone && sharer->node && sharer->node->is_run_of(node) &&
           sharer->keys.has_one_of(route.keys);
  });
}

/// Makes one list of their two. If this throws, it has not.
void join_sharers(const Route& one, const Route& other) {
  auto longer = one.sharers;
  auto shorter = other.sharers;
  if (longer == shorter) return;
  if (longer->size() < shorter->size()) std::swap(longer, shorter);
  longer->insert(longer->end(), shorter->begin(), shorter->end());
  for (Route* sharer : *shorter) sharer->sharers = longer;
}

/// Whether what was posted by `other` may be meant for the node that has answered by `own`.
///
/// That two different processes have answered is not enough: one may have replaced the other since.
Kinship kinship(const Route& other, const Route& own) {
  const Address& address = other.spelling.address;
  const NodeName& node = *own.node;
  if (address == own.spelling.address || (other.node && other.node->is_run_of(node)))
    return Kinship::same;
  if (other.spelling.mark == mark_of(node.incarnation)) return Kinship::alike;
  if (has_a_key_of(other, node)) return Kinship::alike;

  const auto touches = [&](const Address& lanes) {
    return overlap(lanes, node.address) || overlap(lanes, own.spelling.address);
  };
  if (!other.node) {  // Text may lead anywhere, but a node's name for itself has its lanes.
    if (touches(address)) return Kinship::alike;
    return other.spelling.says_whose_it_is() ? Kinship::apart : Kinship::apart_by_keys;
  }

  // A lane that no node has listed is a relay, which may be turned to any node at any time.
  const bool has_a_relay = !other.spelling.says_whose_it_is() && !other.was_listed;
  const Kinship elsewhere = has_a_relay ? Kinship::apart_by_keys : Kinship::apart;
  if (other.alive_until > own.met_at && !covers(node.address, address)) {
    return elsewhere;  // It still led to the one when the other was running.
  }
  if (touches(address) || touches(other.node->address)) {
    return on_two_machines(other.node->address, node.address) ? Kinship::apart_by_keys
                                                              : Kinship::alike;
  }
  // A node's own lanes lead only to a successor that lists them. A relay may follow it anywhere.
  return overlap(other.node->address, address) ? elsewhere : Kinship::apart_by_keys;
}

/// A node that rejects an operation for anything else has its key. Which, if it had several?
void note_rejection(Route& route, const Operation& operation) {
  const auto differ = [](const Part& one, const Part& other) {
    return one.remote.key != other.remote.key;
  };
  if (std::ranges::adjacent_find(operation.parts, differ) != operation.parts.end()) return;
  for_each_key(operation, [&](std::uint64_t key) { route.keys.note_success(key); });
  route.untried_until = std::max(route.keys.untried_until(), route.keyless_until);
}

}  // namespace

Order::Verdict Order::judge(const Operation& operation) {
  Route& own = *operation.route;
  const std::uint64_t number = operation.number;
  if (own.edition != edition_) list_kin(own);
  Verdict verdict = Verdict::go;
  for (std::size_t at = own.kin.size(); at-- > 0;) {
    const Route* const other = own.kin[at];
    const bool has_failed = other->first_failed < number && number < other->acknowledged_at;
    const bool is_ahead = other->peer != own.peer && first_of(other->pending) < number;
    if (!has_failed && (!is_ahead || verdict == Verdict::wait)) continue;
    const Kinship kin = kinship(*other, own);
    if (kin == Kinship::apart) {
      own.kin[at] = own.kin.back();
      own.kin.pop_back();
      continue;
    }
    if (kin == Kinship::apart_by_keys && other->untried_until <= first_open(*other)) continue;
    const bool is_bound = operation.fenced || kin == Kinship::same;
    if (has_failed && (is_bound || other->first_failed_fence < number)) return Verdict::cancel;
    // The last keeps one node's completions in order, if the two are about to be joined.
    if (is_ahead && (is_bound || first_of(other->pending_fences) < number ||
                     (kin == Kinship::alike && other->peer->is_stranger()))) {
      verdict = Verdict::wait;
    }
  }
  if (verdict == Verdict::wait) own.waits = any_waits_ = true;
  return verdict;
}

// Every route that waits does this at each node's answer. So only pairs that have changed are
// compared.
void Order::list_kin(Route& route) const {
  if (route.edition < route.changed_in) {
    route.kin.clear();
    route.edition = 0;
  }
  const auto has_changed = [&](const Route* other) { return other->changed_in > route.edition; };
  std::erase_if(route.kin, has_changed);
  for (const Routes* routes : {&by_index_, &past_}) {
    for (const auto& other : *routes) {
      if (!other || other.get() == &route || !has_changed(other.get())) continue;
      if (kinship(*other, route) != Kinship::apart) route.kin.push_back(other.get());
    }
  }
  route.edition = edition_;
}

void Order::enter(fi_addr_t index, const Spelling& spelling, Peer& peer, Operation& operation) {
  if (index >= by_index_.size()) by_index_.resize(index + 1);
  if (!by_index_[index]) {
    auto fresh = std::make_unique<Route>(Route{spelling});
    fresh->sharers = std::make_shared<std::vector<Route*>>(1, fresh.get());
    fresh->changed_in = ++edition_;
    by_index_[index] = std::move(fresh);
  }
  Route& route = *by_index_[index];
  for_each_key(operation, [&](std::uint64_t key) { note_key(route, key); });
  route.pending.push_back(posted_);
  try {
    if (operation.fenced) route.pending_fences.push_back(posted_);
  } catch (...) {
    route.pending.pop_back();
    throw;
  }
  route.peer = &peer;
  hear(route);
  operation.route = &route;
  operation.number = posted_++;
  for_each_key(operation, [&](std::uint64_t key) {
    if (!route.keys.has_worked(key)) route.untried_until = posted_;
  });
  if (operation.fenced && operation.parts.empty())
    route.untried_until = route.keyless_until = posted_;
}

void Order::withdraw(Route& route, std::uint64_t number) noexcept {
  route.pending.pop_back();
  if (!route.pending_fences.empty() && route.pending_fences.back() == number) {
    route.pending_fences.pop_back();
  }
  if (route.pending.empty()) route.peer = nullptr;
}

void Order::note_key(Route& route, std::uint64_t key) {
  if (!route.keys.has(key)) {
    for (const Routes* routes : {&by_index_, &past_}) {
      for (const auto& other : *routes) {
        if (!other || !other->keys.has(key)) continue;
        join_sharers(route, *other);
        route.changed_in = other->changed_in = ++edition_;
      }
    }
  }
  route.keys.use(key, posted_, first_open(route));
}

void Order::hear(Route& route) noexcept {
  const std::shared_ptr<const NodeName>& node = route.peer->listed();
  if (route.peer->is_stranger() || route.node == node) return;
  if (!route.node || !route.node->is_run_of(*node)) {
    route.met_at = route.untried_until = posted_;
    route.alive_until = 0;
    for (const auto& other : by_index_) {
      if (other && other->node && other->node->is_run_of(*node)) {
        route.met_at = std::min(route.met_at, other->met_at);
      }
    }
    route.keys.forget_successes();
    for (Route* sharer : *route.sharers) sharer->changed_in = ++edition_;
  }
  route.node = node;
  route.was_listed |= covers(node->address, route.spelling.address);
  route.changed_in = ++edition_;
}

void Order::hand_over(const Peer& from, Peer& to) noexcept {
  has_news_ = true;
  for (const Routes* routes : {&by_index_, &past_}) {
    for (const auto& route : *routes) {
      if (!route || route->peer != &from) continue;
      route->peer = &to;
      hear(*route);
    }
  }
}

void Order::settle(const Operation& operation) noexcept {
  Route& route = *operation.route;
  has_news_ = true;
  route.pending.pop_front();
  if (operation.fenced) route.pending_fences.pop_front();
  if (route.pending.empty()) route.peer = nullptr;
  const std::optional<Error>& error = operation.outcome.front().error;
  // Work whose key was not that node's may have been meant for another.
  if (!error || (is_rejection(error->code()) && error->code() != Errc::bad_key)) {
    route.alive_until = operation.number + 1;
    if (error) note_rejection(route, operation);
  }
  if (error) {
    route.first_failed = std::min(route.first_failed, operation.number);
    if (operation.fenced) {
      route.first_failed_fence = std::min(route.first_failed_fence, operation.number);
    }
    return;
  }
  for_each_key(operation, [&](std::uint64_t key) { route.keys.note_success(key); });
}

// A Peer that advances may report, and so call this again.
void Order::wake() noexcept {
  if (std::exchange(is_waking_, true)) return;
  while (std::exchange(has_news_, false) && std::exchange(any_waits_, false)) {
    for (const Routes* routes : {&by_index_, &past_}) {
      for (const auto& route : *routes) {
        if (route && std::exchange(route->waits, false) && route->peer != nullptr) {
          route->peer->advance();
        }
      }
    }
  }
  is_waking_ = false;
}

void Order::remove(fi_addr_t index) noexcept {
  if (index >= by_index_.size() || !by_index_[index]) return;
  past_.push_back(std::move(by_index_[index]));
  prune();
}

void Order::acknowledge_removed() noexcept {
  bool has_changed = false;
  for (const auto& route : past_) {
    if (route->acknowledged_at != kNever || !route->pending.empty()) continue;
    route->acknowledged_at = posted_;
    has_changed = true;
  }
  if (has_changed) prune();
}

void Order::acknowledge_all() {
  for (const auto& route : by_index_) {
    if (!route || route->first_failed == kNever) continue;
    auto failure = std::make_unique<Route>(*route);
    failure->peer = nullptr;
    failure->pending.clear();
    failure->pending_fences.clear();
    failure->changed_in = ++edition_;
    route->sharers->reserve(route->sharers->size() + 1);
    route->sharers->push_back(past_.emplace_back(std::move(failure)).get());
    route->first_failed = route->first_failed_fence = kNever;
    // A wrong key must not make two nodes kin for good.
    route->keys.forget_those_that_never_worked(first_of(route->pending));
  }
  acknowledge_removed();
}

void Order::prune() noexcept {
  std::uint64_t oldest = posted_;
  for (const Routes* routes : {&by_index_, &past_}) {
    for (const auto& route : *routes) {
      if (route) oldest = std::min(oldest, first_of(route->pending));
    }
  }
  const auto bars_nothing = [&](const auto& route) {
    return route->pending.empty() &&
           (route->first_failed == kNever || route->acknowledged_at <= oldest);
  };
  try {
    gone_.reserve(gone_.size() + past_.size());
  } catch (const std::bad_alloc&) {
    return;  // They do no harm where they are.
  }
  for (auto& route : past_) {
    if (!bars_nothing(route)) continue;
    route->is_gone = true;
    gone_.push_back(std::move(route));
  }
  std::erase(past_, nullptr);
  // Each of thousands may list all the others, so a sweep must serve many.
  if (gone_.size() > (by_index_.size() + past_.size()) / 4) sweep();
}

void Order::sweep() noexcept {
  const auto is_gone = [](const Route* route) { return route->is_gone; };
  for (const Routes* routes : {&by_index_, &past_}) {
    for (const auto& route : *routes) {
      if (!route) continue;
      std::erase_if(route->kin, is_gone);
      std::erase_if(*route->sharers, is_gone);
    }
  }
  gone_.clear();
}

}  // namespace stile::fabric
