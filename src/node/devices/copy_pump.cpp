#include "node/devices/copy_pump.hpp"

#include <algorithm>
#include <mutex>
#include <new>
#include <tuple>
#include <utility>

#include "memory/doubt.hpp"

namespace stile::node {
namespace {

using namespace std::chrono_literals;

constexpr memory::CopierOptions kOptions{.buffers = CopyPump::kBuffers,
                                         .buffer_bytes = CopyPump::kBufferBytes};
/// The timer runs on for so long after the last copy, so that the next need not set one.
constexpr Duration kIdleTick = kOptions.timeout / 8;
constexpr Duration kAskAgain = 1ms;
/// A device that fails at once, as one that cannot pin memory does, is not tried more often.
constexpr Duration kRestartEvery = 1s;

/// False if the client has to be called again.
template <typename Call>
bool reaches_client(const Call& call) {
  try {
    call();
  } catch (const HeldUp&) {
    return false;
  } catch (const std::bad_alloc&) {
    // It has given up its work on the way out.
  }
  return true;
}

}  // namespace

Status CopyPump::start() {
  const std::lock_guard lock(mutex_);
  return replace_copier();
}

Status CopyPump::replace_copier() {
  const auto rouse = [this] {
    const std::lock_guard lock(wake_mutex_);
    if (!muted_) wake();
  };
  started_at_ = clock_now();
  auto copier = memory::Copier::start(driver_, ordinal_, rouse, kOptions);
  if (!copier) return tl::unexpected(copier.error());
  retired_ = std::exchange(copier_, std::move(*copier));
  return {};
}

// A device that was only slow, as one is that the driver keeps waiting, is not lost for good.
void CopyPump::recover() {
  if (under_way_.empty() && copier_->has_drained() && (!retired_ || retired_->has_left()) &&
      clock_now() - started_at_ >= kRestartEvery) {
    std::ignore = replace_copier();
  }
}

void CopyPump::mute() {
  const std::lock_guard lock(wake_mutex_);
  muted_ = true;
}

void CopyPump::stop() {
  std::unique_lock lock(mutex_);
  const std::unique_ptr<memory::Copier> retired = std::move(retired_);
  memory::Copier& copier = *copier_;
  lock.unlock();
  std::ignore = copier.close();
  lock.lock();
  const auto gone = std::tuple(std::move(copier_), std::move(under_way_), std::move(waiting_),
                               std::move(ended_), std::move(called_));
  lock.unlock();
}

Status CopyPump::is_quiet() const {
  if (!memory::is_in_doubt(ordinal_)) return {};
  return fail(Errc::device_failed);
}

Status CopyPump::health() const {
  const std::lock_guard lock(mutex_);
  return copier_ && copier_->has_failed() ? copier_->health() : is_quiet();
}

Result<memory::PinnedBuffer> CopyPump::take_buffer(CopyClient& client) {
  const std::lock_guard lock(mutex_);
  if (!copier_) return fail(Errc::device_failed);
  if (copier_->has_failed()) recover();
  if (!copier_->has_failed() && !is_quiet()) return fail(Errc::device_failed);
  auto buffer = copier_->take_buffer();
  const auto is_client = [&](const auto& each) { return each.get() == &client; };
  if (!buffer && buffer.error().code() == Errc::try_again &&
      std::ranges::none_of(waiting_, is_client)) {
    waiting_.push_back(client.share());
  }
  return buffer;
}

Status CopyPump::submit(CopyClient& client, memory::Copy&& copy) {
  Deliveries delivery;
  delivery.push_back({client.share()});
  const std::lock_guard lock(mutex_);
  if (!copier_ || (!copier_->has_failed() && !is_quiet())) return fail(Errc::device_failed);
  const auto entry = under_way_.emplace(copy.id, std::move(delivery)).first;
  Status accepted = fail(Errc::system);
  try {
    accepted = copier_->submit(std::move(copy));
  } catch (const std::bad_alloc&) {
    under_way_.erase(entry);
    throw;
  }
  if (!accepted) under_way_.erase(entry);
  used_ = true;
  if (!std::exchange(ticking_, true)) wake();
  return accepted;
}

bool CopyPump::begin_long_loan() {
  if (++long_loans_ <= kBuffers / 4 * 3) return true;
  --long_loans_;
  return false;
}

Task::Next CopyPump::run(std::uint32_t /*events*/) {
  const Instant now = clock_now();
  Instant next = kNever;
  {
    const std::lock_guard lock(mutex_);
    while (std::optional<memory::EndedCopy> ended = copier_->poll(now)) {
      const auto entry = under_way_.extract(ended->copy.id);
      entry.mapped().front().ended = std::move(*ended);
      ended_.splice(ended_.end(), entry.mapped());
    }
    if (!waiting_.empty()) {
      const std::size_t free = copier_->has_failed() ? waiting_.size() : copier_->watch_buffers();
      const auto count = static_cast<std::ptrdiff_t>(std::min(free, waiting_.size()));
      called_.splice(called_.end(), waiting_, waiting_.begin(), std::next(waiting_.begin(), count));
      // Those that are called may no longer want theirs.
      if (count > 0 && !waiting_.empty()) next = now + kAskAgain;
    }
    next = std::min(next, copier_->next_poll());
    if (std::exchange(used_, false)) next = std::min(next, now + kIdleTick);
    ticking_ = next != kNever;
  }
  deliver();
  return {.at = ended_.empty() && called_.empty() ? next : std::min(next, now + kAskAgain)};
}

void CopyPump::deliver() {
  ended_.remove_if(
      [](Delivery& each) { return reaches_client([&] { each.client->handle_copy(each.ended); }); });
  called_.remove_if(
      [](const auto& client) { return reaches_client([&] { client->handle_free_buffer(); }); });
}

}  // namespace stile::node
