#include "mooncake/engine.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;

/// How late an interrupt can be.
constexpr Duration kLongestSleep = 50ms;

/// Calls `wait(time)` until it says true. False if that was interrupted.
template <typename Wait>
bool wait_for(const Wait& wait, const Interrupted& interrupted) {
  while (!wait(kLongestSleep)) {
    if (interrupted && interrupted()) return false;
  }
  return true;
}

/// However this ends, they are done.
Status see_out(std::span<const SharedRequest> requests, const Interrupted& interrupted) {
  const auto ends = [&](const SharedRequest& request) {
    return wait_for([&](Duration time) { return request->wait(time); }, interrupted);
  };
  if (std::ranges::all_of(requests, ends)) return {};
  for (const SharedRequest& request : requests) request->abandon();
  for (const SharedRequest& request : requests) {
    wait_for([&](Duration time) { return request->wait(time); }, {});
  }
  return fail(Errc::cancelled);
}

}  // namespace

Engine::Engine(std::shared_ptr<Node> node, Buffers buffers, std::unique_ptr<Directory> directory,
               Duration timeout, const Tuning& tuning)
    : node_(std::move(node)),
      directory_(std::move(directory)),
      managed_(tuning.most_resting, tuning.most_resting_bytes),
      buffers_(std::move(buffers)),
      transport_(*node_, timeout, tuning),
      searches_(*node_, *directory_, closing_.get_token()) {}

Status Engine::claim(const std::string& name, const std::stop_token& stop) {
  return while_open(stop,
                    [&](const auto& either) { return directory_->claim(*node_, name, either); });
}

Status Engine::outlast_predecessor(const std::stop_token& stop) {
  return while_open(stop,
                    [&](const auto& either) { return directory_->outlast_predecessor(either); });
}

Status Engine::while_open(const std::stop_token& stop,
                          const std::function<Status(const std::stop_token&)>& call) {
  std::stop_source either;
  const std::stop_callback if_stopped(stop, [&] { either.request_stop(); });
  const std::stop_callback if_closed(closing_.get_token(), [&] { either.request_stop(); });
  const std::lock_guard lock(life_mutex_);
  return closing_.stop_requested() ? stopped() : call(either.get_token());
}

Result<bool> Engine::register_memory(const Numbers& addresses, const Numbers& sizes_bytes,
                                     bool for_peers) {
  const std::lock_guard lock(mutex_);
  return is_closed_ ? stopped() : buffers_->add(*node_, addresses, sizes_bytes, for_peers);
}

// It waits for the users even of a stranger, which another thread may be unregistering.
Result<std::optional<std::uint64_t>> Engine::unregister_memory(const Numbers& addresses,
                                                               const Interrupted& interrupted) {
  const std::set<std::uint64_t> starts(addresses.begin(), addresses.end());
  std::unique_lock lock(mutex_);
  if (is_closed_) return stopped();
  if (const auto on_devices = buffers_->on_devices(&starts); !on_devices.empty()) {
    lock.unlock();
    for (const auto& region : on_devices) region->revoke();
    lock.lock();
    if (is_closed_) return stopped();
  }
  std::vector<SharedRequest> users;
  for (const Submitted& each : submitted_) {
    if (std::ranges::any_of(each.holders, [&](auto at) { return starts.contains(at); }))
      users.push_back(each.request);
  }
  std::erase_if(users, [](const SharedRequest& each) { return !each->is_running(); });
  std::optional<std::uint64_t> stranger;
  std::vector<DeviceWatch> watches;
  watches.reserve(starts.size());
  for (const std::uint64_t start : starts) {
    if (const auto watch = buffers_->watch_of(start)) watches.push_back(*watch);
    if (!buffers_->remove(start) && !stranger) stranger = start;
  }
  lock.unlock();
  if (const Status ended = see_out(users, interrupted); !ended)
    return tl::unexpected(ended.error());
  if (std::ranges::any_of(watches, &DeviceWatch::may_still_be_copying))
    return fail(Errc::device_failed, "it is unregistered, but its hung GPU may yet write to it");
  return stranger;
}

Result<std::uint64_t> Engine::allocate(std::size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  if (is_closed_) return stopped();
  Result<std::uintptr_t> address = managed_.allocate(size_bytes);
  if (!address) return address;
  const Result<bool> added = buffers_->add(*node_, {*address}, {size_bytes}, true);
  if (added && *added) return address;
  managed_.free(*address);
  if (!added) return tl::unexpected(added.error());
  return fail(Errc::invalid_argument,
              fmt::format("the memory at {:#x} was freed while registered", *address));
}

Result<bool> Engine::free(std::uint64_t address, const Interrupted& interrupted) {
  std::unique_lock lock(mutex_);
  if (!managed_.has(address)) return false;
  lock.unlock();
  return unregister_memory({address}, interrupted).map([&](auto /*stranger*/) {
    lock.lock();
    managed_.free(address);
    return true;
  });
}

Status Engine::access(std::uint64_t address, std::uint64_t size_bytes,
                      const std::function<void(std::span<std::byte>)>& use) {
  const std::lock_guard lock(mutex_);
  if (is_closed_) return stopped();
  const auto here = buffers_->map().local({address}, {size_bytes});
  if (!here) return tl::unexpected(here.error());
  for (const auto& [start, buffer] : here->buffers) {
    if (!buffers_->watch_of(start)) continue;
    return fail(Errc::invalid_argument, "that buffer is on a GPU, so only a transfer can copy it");
  }
  use(bytes_at(address, size_bytes));
  return {};
}

Result<std::shared_ptr<Call>> Engine::begin(std::string_view name, bool is_write) {
  std::unique_lock lock(mutex_);
  if (is_closed_) return stopped();
  const std::uint32_t serial = buffers_->next_serial();
  std::shared_ptr<Peer> peer = peer_called(name);
  lock.unlock();
  return std::make_shared<Call>(std::move(peer), transport_, is_write, serial);
}

Status Engine::carry(const std::shared_ptr<Call>& call, const Interrupted& interrupted) {
  // It outlasts submit(), since a wrong guess is sent again.
  const node::Commitment commitment = call->take_commitment();
  const auto send = [&] {
    return submit(call)
        .and_then([&] {
          return see_out({&call->request(), 1}, interrupted);
        })
        .and_then([&] { return *call->request()->outcome(); });
  };
  if (call->guess()) {
    (*call->binding_)->is_guess = false;  // This thread sees to a wrong one, and needs no other.
    Status outcome = send();
    if (outcome || outcome.error().code() != Errc::bad_key) return outcome;
    call->request_ = std::make_shared<Request>(call->request_->kind);
  }
  return learn_keys(*call, Duration::max(), interrupted).and_then(send);
}

Status Engine::prepare(Call& call, Duration prompt, const Interrupted& interrupted) {
  if (call.guess() && deferred_.is_ready()) return {};
  call.binding_.reset();
  return learn_keys(call, prompt, interrupted).or_else([&](const Error&) {
    call.take_commitment();
  });
}

Status Engine::learn_keys(Call& call, Duration prompt, const Interrupted& interrupted) {
  // A search could only find a successor, and that gets nothing before a probe.
  if (!call.commitment_) return tl::unexpected(call.commitment_.error());
  Instant defer_at = prompt == Duration::max() ? kNever : after(call.peer_->is_slow ? 0s : prompt);
  const auto is_prepared = [&](Duration time) {
    if (call.bind_for(std::min(time, defer_at - steady_now()))) return true;
    if (steady_now() < defer_at) return false;
    defer_at = kNever;
    return deferred_.is_ready();
  };
  if (!wait_for(is_prepared, interrupted)) return fail(Errc::cancelled);
  if (call.binding_ && !*call.binding_) return tl::unexpected(call.binding_->error());
  return {};
}

Status Engine::submit(const std::shared_ptr<Call>& call) {
  if (!call->commitment_) return tl::unexpected(call->commitment_.error());
  node::Commitment commitment = call->take_commitment();
  const SharedRequest request = call->request();
  std::unique_lock lock(mutex_);
  Result<Pages> local = admit(*call);
  lock.unlock();
  if (!local) return tl::unexpected(local.error());
  try {
    if (call->binding_ && !(*call->binding_)->is_guess) {
      call->start(std::move(*local));
    } else {
      call->local_ = std::move(*local);
      if (call->binding_) {
        call->start(call->local_);
      } else {
        call->peer_->is_slow = true;
      }
      call->commitment_ = std::move(commitment);
      deferred_.add(call);
      return {};
    }
  } catch (...) {
    request->abandon();  // It is listed, so others would wait for it.
    wait_for([&](Duration time) { return request->wait(time); }, {});
    throw;
  }
  return request->transfer() != nullptr ? Status() : *request->outcome();
}

Result<std::optional<std::uint64_t>> Engine::probe(std::string_view name,
                                                   const Interrupted& interrupted) {
  std::unique_lock lock(mutex_);
  if (is_closed_) return stopped();
  const std::shared_ptr<Peer> peer = peer_called(name);
  lock.unlock();
  Steps<Result<Process::Copy>> steps = peer->probe();
  if (!wait_for([&](Duration time) { return steps.run_for(time); }, interrupted))
    return fail(Errc::cancelled);
  return steps.take().map([](const Process::Copy& copy) { return copy->oldest_address(); });
}

std::vector<Engine::Submitted> Engine::unfinished() const {
  const std::lock_guard lock(mutex_);
  std::vector<Submitted> running;
  std::ranges::copy_if(submitted_, std::back_inserter(running),
                       [](const Submitted& each) { return each.request->is_running(); });
  return running;
}

void Engine::end_doubts(Duration grace) {
  std::unique_lock lock(mutex_);
  if (is_closed_) return;
  cancel_pending();
  lock.unlock();
  transport_.quiesce(grace);
}

// Each step may be taken again, in case a later one has run out of memory.
void Engine::close() {
  closing_.request_stop();
  const std::lock_guard life(life_mutex_);
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  cancel_pending();
  if (buffers_) {
    const auto on_devices = buffers_->on_devices();
    lock.unlock();
    for (const auto& region : on_devices) region->revoke();
    transport_.close();
    lock.lock();
    buffers_->clear();
    buffers_.reset();
  }
  names_.clear();
  submitted_.clear();
  lock.unlock();
  directory_->release();
  deferred_.close();
  searches_.close();
  node_.reset();
}

std::shared_ptr<Peer> Engine::peer_called(std::string_view name) {
  const Instant now = steady_now();
  auto known = names_.find(name);
  if (known == names_.end()) {
    const Tuning& tuning = transport_.tuning;
    if (names_.size() >= tuning.many_names) {
      std::erase_if(names_,
                    [&](const auto& it) { return now - it.second.used_at > tuning.name_life; });
    }
    auto peer = std::make_shared<Peer>(std::string(name), transport_, *directory_, searches_);
    known = names_.emplace(name, Name{std::move(peer), now}).first;
  }
  known->second.used_at = now;
  return known->second.peer;
}

// Nothing can unregister its buffers between the check and the moment when it is listed.
Result<Pages> Engine::admit(const Call& call) {
  if (is_closed_) return stopped();
  const Spans& spans = call.intent_.spans;
  Result<AddressMap::Translation> here = buffers_->map().local(spans.local, spans.sizes_bytes);
  if (!here) return tl::unexpected(here.error());
  Numbers holders;
  for (const auto& [start, buffer] : here->buffers) {
    holders.push_back(start);
    if (buffer.serial - call.serial_ >= buffers_->next_serial() - call.serial_) continue;
    return fail(Errc::invalid_argument,
                fmt::format("the buffer at {:#x} was registered after the call began", start));
  }
  if (submitted_.size() >= prune_at_) {
    std::erase_if(submitted_, [](const Submitted& each) { return !each.request->is_running(); });
    prune_at_ = 2 * submitted_.size();
  }
  submitted_.push_back({call.request(), call.notification_.has_value(), std::move(holders)});
  return std::move(here->pages);
}

void Engine::cancel_pending() const {
  for (const Submitted& each : submitted_) each.request->give_up(Error(Errc::cancelled));
}

}  // namespace stile::mooncake
