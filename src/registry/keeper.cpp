#include "registry/keeper.hpp"

#include <pthread.h>

#include <algorithm>
#include <new>
#include <tuple>

#include "os/thread.hpp"
#include "os/uncancellable.hpp"

namespace stile {
namespace registry {
namespace {

Errc code_of(const Status& status) {
  return status ? Errc::ok : status.error().code();
}

/// To have no memory is to be unable to reach etcd: the lease is renewed later, or runs out.
template <typename Call>
Status unless_out_of_memory(Call call) {
  try {
    return call();
  } catch (const std::bad_alloc&) {
    return fail(Errc::system);
  }
}

}  // namespace

Keeper::Keeper(Tenure tenure, NameClaim::OnChange on_change)
    : tenure_(std::move(tenure)),
      on_change_(std::move(on_change)),
      node_stopping_(tenure_.node_stopping()),
      if_the_node_stops_(node_stopping_, [this] { stop_.request_stop(); }) {
  for (const Claim& predecessor : tenure_.predecessors())
    notices_.emplace_back(tenure_.node(), predecessor, tenure_.pace());
  thread_ = os::start_thread([this] { run(); });
}

Keeper::~Keeper() {
  stop();
}

Status Keeper::status() const {
  if (node_stopping_.stop_requested()) return fail(Errc::closed, "the node has stopped");
  if (stop_.stop_requested()) return fail(Errc::closed, "the name has been released");
  const std::lock_guard lock(mutex_);
  return status_;
}

void Keeper::stop() {
  const os::Uncancellable uncancellable;
  std::call_once(stopped_, [this] {
    stop_.request_stop();
    thread_.join();
  });
}

void Keeper::run() {
  ::pthread_setname_np(::pthread_self(), "stile-registry");

  const Deadline deadline{.stop = stop_.get_token()};
  Deadline::Clock::duration pause = tenure_.pace();
  while (!stop_.stop_requested()) {
    deadline.sleep(pause);
    const auto began = Deadline::Clock::now();
    const Status renewed = unless_out_of_memory([&] { return tenure_.renew(deadline); });
    if (stop_.stop_requested()) break;
    if (renewed) std::ranges::for_each(notices_, &Notices::note_renewal);
    // A request that was slow, or timed out, must not put off the next too: after a restore, we
    // have two intervals to write our entry before a predecessor is sure.
    const Deadline::Clock::duration pace = tenure_.pace();
    pause = pace - std::min(Deadline::Clock::now() - began, pace);
    std::unique_lock lock(mutex_);
    const bool changed = code_of(std::exchange(status_, renewed)) != code_of(renewed);
    lock.unlock();
    if (changed && on_change_) on_change_(renewed);
  }
  std::ranges::for_each(notices_, &Notices::stop);
  std::ignore = unless_out_of_memory([&] {
    tenure_.end();
    return Status();
  });
}

}  // namespace registry

NameClaim::NameClaim(std::unique_ptr<registry::Keeper> keeper) : keeper_(std::move(keeper)) {}
NameClaim::NameClaim(NameClaim&&) noexcept = default;
NameClaim& NameClaim::operator=(NameClaim&&) noexcept = default;
NameClaim::~NameClaim() = default;

Status NameClaim::status() const {
  if (keeper_.inherited()) return Birth::refusal();
  return keeper_.usable() ? keeper_->status() : fail(Errc::closed, "the claim has been moved");
}

void NameClaim::release() {
  if (keeper_.usable()) keeper_->stop();
}

}  // namespace stile
