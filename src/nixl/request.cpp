#include "nixl/request.hpp"

#include <fmt/core.h>

namespace stile::nixl {

Planner::Planner(Operation operation, std::shared_ptr<const Peer> peer)
    : operation_(operation),
      peer_(std::move(peer)),
      local_(0, operation == Operation::read),
      remote_(peer_->address.incarnation, operation == Operation::write) {}

Status Planner::add(const Piece& local, const Piece& remote) {
  if (local.size_bytes != remote.size_bytes) {
    return fail(Errc::invalid_argument,
                fmt::format("pair {} has {} local bytes, and {} remote ones", pairs_,
                            local.size_bytes, remote.size_bytes));
  }
  if (local.size_bytes > 0 && (!local.memory.covers(local.address, local.size_bytes) ||
                               !remote.memory.covers(remote.address, remote.size_bytes))) {
    return fail(Errc::not_found, fmt::format("pair {} is not in registered memory", pairs_));
  }
  if (__builtin_add_overflow(size_bytes_, local.size_bytes, &size_bytes_)) {
    return fail(Errc::invalid_argument, "the transfer's size does not fit in 64 bits");
  }
  local_.add(local.memory, local.address, local.size_bytes);
  remote_.add(remote.memory, remote.address, remote.size_bytes);
  const auto windows = (operation_ == Operation::read ? local : remote).windows;
  if (std::exchange(last_windows_, windows.data()) != windows.data())
    windows_.insert(windows_.end(), windows.begin(), windows.end());
  ++pairs_;
  return {};
}

std::shared_ptr<const Plan> Planner::finish(std::span<const FileWindow> windows) {
  PageList& destination = operation_ == Operation::read ? local_ : remote_;
  Footprint footprint = destination.take_footprint();
  FileRanges files(windows.empty() ? windows_ : windows, footprint.bounds());
  return std::make_shared<const Plan>(Plan{operation_, peer_, local_.pages(), remote_.pages(),
                                           local_.keys(), std::move(footprint), std::move(files)});
}

Status Request::post(Backend& backend, std::optional<std::string_view> message) {
  const std::lock_guard lock(mutex_);
  if (last_ && *last_ && !(*last_)->outcome()) {
    return fail(Errc::try_again, "the transfer is still running, and cannot be posted again");
  }
  last_.reset();  // Whatever happens now, an earlier success must not be taken for this post's.
  times_ = {.started = Clock::now()};
  last_ = backend.post(plan_, message);
  seen_running_at_ = times_.posted = Clock::now();
  dead_peers_ = backend.dead_peers();
  deadline_ = backend.deadline();
  if (!*last_ && last_->error().code() == Errc::peer_failed) return {};
  return last_->map([](const Posting&) {});
}

bool Request::was_posted() const {
  const std::lock_guard lock(mutex_);
  return last_.has_value();
}

Result<bool> Request::check() {
  const std::lock_guard lock(mutex_);
  if (!last_) return fail(Errc::invalid_argument, "the transfer has not been posted");
  if (!*last_) return tl::unexpected(last_->error());
  const std::optional<Status> outcome = (*last_)->outcome();
  if (!outcome) {
    seen_running_at_ = Clock::now();
    return false;
  }
  *(*last_)->heard = true;
  if (times_.ended < times_.posted) {
    times_.ended = Clock::now();
    if (*outcome && dead_peers_ && size_bytes() > 0) dead_peers_->forget(*plan_->peer);
    if (!*outcome && outcome->error().code() == Errc::peer_failed) note_silence(times_.ended);
  }
  return outcome->map([] { return true; });
}

// A cancelled transfer does not wait out the deadline, and a failure that is seen late says nothing
// of the peer now.
void Request::note_silence(Clock::time_point now) const {
  constexpr std::chrono::seconds kPromptly{1};
  if (!dead_peers_ || now - seen_running_at_ > kPromptly) return;
  if (now - times_.started < deadline_ - kPromptly) return;
  try {
    dead_peers_->add(*plan_->peer);
  } catch (const std::bad_alloc&) {
    return;  // The next read waits, as this one has.
  }
}

void Request::cancel() {
  if (const auto running = take_back()) running->cancel();
}

void Request::abort() {
  if (const auto running = take_back()) {
    running->cancel();
    std::ignore = running->transfer.wait();
  }
}

Request::Times Request::times() const {
  const std::lock_guard lock(mutex_);
  return times_;
}

std::optional<Posting> Request::take_back() {
  const std::lock_guard lock(mutex_);
  dead_peers_.reset();
  return last_ && *last_ ? std::optional(**last_) : std::nullopt;
}

}  // namespace stile::nixl
