#include "nixl/agent.hpp"

#include <fmt/core.h>

#include <unordered_set>

#include "values/text.hpp"

namespace stile::nixl {
namespace {

/// Further views are revoked as they are deregistered.
constexpr std::size_t kMostOutliving = 1 << 16;

tl::unexpected<Error> not_a_registration(ByteRange range) {
  return fail(Errc::not_found, fmt::format("the {} bytes at {:#x} are not a registration",
                                           range.size_bytes, range.offset));
}

}  // namespace

Status Agent::register_memory(std::span<const ByteRange> ranges) {
  for (std::size_t at = 0; at < ranges.size(); ++at) {
    const Status registered = register_one(ranges[at]);
    if (registered) continue;
    std::ignore = deregister_memory(ranges.first(at));
    return fail(registered.error().code(),
                fmt::format("cannot register {} bytes at {:#x}: {}", ranges[at].size_bytes,
                            ranges[at].offset, registered.error().message()));
  }
  return {};
}

Status Agent::deregister_memory(std::span<const ByteRange> ranges) {
  Status status;
  for (const ByteRange range : ranges) {
    const Status outcome = deregister_one(range);
    if (status) status = outcome;
  }
  return status;
}

Status Agent::register_one(ByteRange range) {
  if (range.size_bytes == 0) return {};  // Engines list buffers that their model does not use.
  const std::pair place(range.offset, range.size_bytes);
  const std::lock_guard lock(mutex_);
  const auto found = local_.find(place);
  if (found != local_.end() && found->second.times > 0) {
    ++found->second.times;
    return {};
  }
  // The entries are made first, so that no region is left open if there is no memory for them.
  decltype(local_) entry{{place, {}}};
  decltype(displaced_) displaced;  // That key must end with its pool, and so cannot be used again.
  if (found != local_.end())
    displaced.emplace(found->second.pool.value().key, found->second.registration.key);
  std::vector<FileWindow> windows = backend_->windows_in(range);
  return backend_->register_memory(range.offset, range.size_bytes).map([&](Registration made) {
    entry.begin()->second = {made, 1, ++edition_, 0, std::nullopt, std::move(windows)};
    if (found != local_.end()) local_.erase(found);
    local_.merge(entry);
    displaced_.merge(displaced);
    coverage_.reset();
  });
}

Status Agent::deregister_one(ByteRange range) {
  if (range.size_bytes == 0) return {};
  std::unique_lock lock(mutex_);
  const auto found = local_.find({range.offset, range.size_bytes});
  if (found == local_.end() || found->second.times == 0) return not_a_registration(range);
  Local& local = found->second;
  if (local.times == 1) pass_on_views(local.registration);
  if (--local.times > 0) return {};
  ++edition_;
  coverage_.reset();
  if (local.pool && is_registered(*local.pool) && (local.has_bond || outliving_ < kMostOutliving)) {
    ++outliving_;
    return {};
  }
  const Registration gone = local.registration;
  decltype(local_) ended;
  ended.insert(local_.extract(found));
  auto next = outliving_ > 0 ? local_.lower_bound({gone.address, 0}) : local_.end();
  while (next != local_.end() && next->first.first < gone.end()) {
    const auto view = next++;
    const std::optional<Registration>& pool = view->second.pool;
    if (view->second.times > 0 || !pool || pool->key != gone.key) continue;
    ended.insert(local_.extract(view));
    --outliving_;
  }
  decltype(displaced_) displaced;
  for (const auto& [place, each] : ended) {
    while (auto view = displaced_.extract(each.registration.key)) displaced.insert(std::move(view));
  }
  outliving_ -= displaced.size();
  lock.unlock();
  Status status;
  const auto revoke = [&](RegionKey key) {
    const Status outcome = backend_->deregister_memory(key);
    if (status) status = outcome;
  };
  for (const auto& [place, each] : ended) revoke(each.registration.key);
  for (const auto& [pool, view] : displaced) revoke(view);
  return status;
}

// To the registrations between them and a pool that is about to end. An heir has no other pool, so
// it never outlives its registration, and its end is that of its views. Only one that has been
// published is sure to stay so.
void Agent::pass_on_views(const Registration& pool) {
  const auto is_view = [&](const Local& each) { return each.pool && each.pool->key == pool.key; };
  std::vector<Local*> views;
  for (auto next = local_.lower_bound({pool.address, 0});
       next != local_.end() && next->first.first < pool.end(); ++next) {
    if (is_view(next->second)) views.push_back(&next->second);
  }
  if (views.empty()) return;
  std::vector<Registration> candidates;  // One may start before the pool.
  for (auto next = local_.begin(); next != local_.end() && next->first.first < pool.end(); ++next) {
    Local& each = next->second;
    if (each.registration.end() <= pool.address) continue;
    if (each.times == 0 || each.registration.key == pool.key) continue;
    if (is_view(each) || !each.pool || !is_registered(*each.pool))
      candidates.push_back(each.registration);
  }
  const Coverage heirs(std::move(candidates));
  for (Local* const view : views) {
    const Registration& own = view->registration;
    const Registration* const heir = heirs.find_outermost(own.address, own.size_bytes);
    if (heir == nullptr || heir->key == own.key) continue;
    const Local& around = local_.at({heir->address, heir->size_bytes});
    if (around.published_at != 0 && around.registered_at <= view->published_at) view->pool = *heir;
  }
}

std::vector<Registration> Agent::registrations() const {
  std::vector<Registration> all;
  all.reserve(local_.size());
  for (const auto& [place, local] : local_) {
    if (local.times > 0) all.push_back(local.registration);
  }
  return all;
}

std::vector<FileWindow> Agent::windows() const {
  std::vector<FileWindow> all;
  for (const auto& [place, local] : local_) {
    if (local.times > 0) all.insert(all.end(), local.windows.begin(), local.windows.end());
  }
  return all;
}

std::vector<std::uint64_t> Agent::bonds() const {
  std::vector<std::uint64_t> all;
  for (const auto& [place, local] : local_) {
    if (const auto bond = local.bond()) all.push_back(*bond);
  }
  return all;
}

bool Agent::is_registered(const Registration& registration) const {
  const auto found = local_.find({registration.address, registration.size_bytes});
  return found != local_.end() && found->second.registration.key == registration.key;
}

// Whoever gives keys out calls this first.
const std::shared_ptr<const Coverage>& Agent::publish() {
  if (coverage_) return coverage_;
  const Coverage all(registrations());
  for (auto& [place, local] : local_) publish_one(local, all);
  return coverage_ = std::make_shared<const Coverage>(registrations(), windows(), bonds());
}

// Once a peer may know of it, by its key or by a stamp, no later pool keeps it alive.
void Agent::publish_one(Local& local, const Coverage& all) {
  if (local.published_at != 0) return;
  local.published_at = edition_;
  const Registration& own = local.registration;
  const Registration* const outermost = all.find_outermost(own.address, own.size_bytes);
  if (outermost->key == own.key) return;
  // Or it could get a pool of its own later, and outlive its registration with its views.
  publish_one(local_.at({outermost->address, outermost->size_bytes}), all);
  local.pool = *outermost;
  local.has_bond = local_.size() + displaced_.size() <= kMostOutliving;
}

std::uint64_t Agent::edition() const {
  const std::lock_guard lock(mutex_);
  return edition_;
}

Result<std::string> Agent::metadata() {
  return backend_->metadata().map([this](Metadata metadata) {
    const std::lock_guard lock(mutex_);
    std::ignore = publish();
    metadata.edition = edition_;
    metadata.registrations = registrations();
    metadata.windows = windows();
    metadata.bonds = bonds();
    return metadata.encode();
  });
}

Result<std::string> Agent::partial_metadata(std::span<const ByteRange> ranges) {
  Result<Metadata> metadata = backend_->metadata();
  if (!metadata) return tl::unexpected(metadata.error());
  const std::lock_guard lock(mutex_);
  std::unordered_set<RegionKey> keys;
  std::vector<const Local*> chosen;
  for (const ByteRange range : ranges) {
    if (range.size_bytes == 0) continue;
    const auto found = local_.find({range.offset, range.size_bytes});
    if (found == local_.end() || found->second.times == 0) return not_a_registration(range);
    const Local& local = found->second;
    if (!keys.insert(local.registration.key).second) continue;
    chosen.push_back(&local);
    metadata->registrations.push_back(local.registration);
    metadata->windows.insert(metadata->windows.end(), local.windows.begin(), local.windows.end());
  }
  std::ignore = publish();
  for (const Local* const each : chosen) {
    if (const auto bond = each->bond()) metadata->bonds.push_back(*bond);
  }
  const Coverage listed(metadata->registrations);
  for (const Registration& each : registrations()) {
    if (listed.meets(each) && !keys.contains(each.key))
      metadata->others.push_back(digest_of(each.key));
  }
  metadata->edition = edition_;
  metadata->is_partial = true;
  return metadata->encode();
}

Result<std::string> Agent::add_peer(std::string_view metadata) {
  return Metadata::decode(metadata).and_then([this](const Metadata& decoded) {
    return add_peer(decoded).map([&] { return decoded.name; });
  });
}

Status Agent::add_peer(const Metadata& metadata) {
  const std::lock_guard lock(mutex_);
  return backend_->add_peer(metadata).and_then([&](const auto& peer) -> Status {
    if (remote_[peer->name].add(metadata)) return {};
    return fail(Errc::access_denied,
                fmt::format("this metadata of agent {} is stale: it has since registered other "
                            "memory at some of the same addresses",
                            values::quote(peer->name)));
  });
}

bool Agent::remove_peer(std::string_view name, std::uint64_t incarnation) {
  const std::lock_guard lock(mutex_);
  const auto peer = backend_->find_peer(name);
  if (!peer || (incarnation != 0 && (*peer)->address.incarnation != incarnation)) return false;
  remote_.erase(std::string(name));
  return backend_->remove_peer(name);
}

std::size_t Agent::peer_count() const {
  const std::lock_guard lock(mutex_);
  return remote_.size();
}

void Agent::stamp(std::span<const ByteRange> ranges, std::span<Stamp> stamps) {
  const std::uint64_t owner = Stamp::tag_of(backend_->self()->name);
  const std::lock_guard lock(mutex_);
  const auto all = coverage_ ? coverage_ : std::make_shared<const Coverage>(registrations());
  for (std::size_t at = 0; at < ranges.size(); ++at) {
    const auto [outer, inner] = all->find_to_stamp(ranges[at]);
    if (outer == nullptr) continue;
    stamps[at] = stamps[at].with(owner, *outer, *inner);
    if (coverage_) continue;  // All have been published.
    for (const Registration* const named : {outer, inner})
      publish_one(local_.at({named->address, named->size_bytes}), *all);
  }
}

Result<PreparedList> Agent::new_list(std::string_view name) {
  const std::lock_guard lock(mutex_);
  return backend_->find_peer(name).map([&](const std::shared_ptr<const Peer>& peer) {
    if (peer != backend_->self()) return PreparedList(peer, remote_.at(peer->name).coverage());
    return PreparedList(peer, publish());
  });
}

Result<std::shared_ptr<const Plan>> Agent::plan(Operation operation, const Selection& local,
                                                const Selection& remote) const {
  const auto refuse = [](std::string why) { return fail(Errc::invalid_argument, std::move(why)); };
  if (local.list.owner() != backend_->self()) {
    return refuse("the local list was prepared for the memory of another agent");
  }
  if (local.size() != remote.size()) {
    return refuse(fmt::format("there are {} local descriptors, and {} remote ones", local.size(),
                              remote.size()));
  }
  Planner planner(operation, remote.list.owner());
  std::size_t local_hint = 0;
  std::size_t remote_hint = 0;
  for (std::uint64_t at = 0; at < local.size(); ++at) {
    const std::uint64_t here = local.index(at);
    const std::uint64_t there = remote.index(at);
    if (here >= local.list.size() || there >= remote.list.size()) {
      return refuse(fmt::format("pair {} has indices {} and {}, in lists of {} and {} descriptors",
                                at, here, there, local.list.size(), remote.list.size()));
    }
    const Status added =
        planner.add(local.list.at(here, local_hint), remote.list.at(there, remote_hint));
    if (!added) return tl::unexpected(added.error());
  }
  return planner.finish((operation == Operation::read ? local : remote).list.windows());
}

}  // namespace stile::nixl
