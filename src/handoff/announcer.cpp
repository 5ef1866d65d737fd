#include "handoff/announcer.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>

#include "stile/notifications.hpp"

namespace stile::handoff {
namespace {

constexpr Duration kShortestBackoff = std::chrono::microseconds(500);
constexpr Duration kLongestBackoff = std::chrono::milliseconds(32);

std::uint64_t new_stream() {
  static std::atomic<std::uint64_t> last{0};
  const auto now = static_cast<std::uint64_t>(
      Duration(std::chrono::system_clock::now().time_since_epoch()).count());
  std::uint64_t before = last.load();
  while (!last.compare_exchange_weak(before, std::max(before + 1, now))) {
  }
  return std::max(before + 1, now);
}

}  // namespace

Announcer::Announcer() : stream_(new_stream()) {
  static_assert(kMostInFlight <= NotificationNumber::kRemembered);
}

void Announcer::add(Job& job) {
  if (job.QueueHook::is_linked()) return;
  if (job.serial != 0) {
    const auto is_later = [&](const Job& other) { return other.serial > job.serial; };
    repeats_.insert(std::find_if(repeats_.begin(), repeats_.end(), is_later), job);
  } else if (job.state == TransferState::held) {
    waiting_.push_front(job);  // It was refused, and keeps its turn.
  } else {
    waiting_.push_back(job);
  }
  if (backoff_ != Duration()) job.state = TransferState::held;
}

Job* Announcer::next(Instant now) {
  if (now < deadline()) return nullptr;
  return &(repeats_.empty() ? waiting_ : repeats_).front();
}

Instant Announcer::deadline() const {
  return (repeats_.empty() && waiting_.empty()) || in_flight_ >= limit_ ? kNever : ask_again_at_;
}

bool Announcer::is_clear() const {
  return repeats_.empty() && waiting_.empty() && backoff_ == Duration() && in_flight_ < limit_;
}

Status Announcer::send(Job& job, Endpoint& endpoint, Tag tag, std::span<const Put> last_pages) {
  NotificationNumber number{stream_, last_serial_ + 1};
  if (job.serial != 0)
    number = {stream_, job.serial, job.has_landed() ? 1 : NotificationNumber::kOnlyAsks};
  std::array<std::byte, sizeof number + kMaxNotificationBytes> request;
  std::memcpy(request.data(), &number, sizeof number);
  const auto end = std::ranges::copy(*job.notification, request.begin() + sizeof number).out;
  // Once its own pages have landed, it need not wait for those of others.
  const Call call{
      .service = Service::transfers, .request = {request.begin(), end}, .in_order = false};
  return endpoint.put_then_call(last_pages, call, tag).map([&] {
    job.QueueHook::unlink();
    job.serial = number.serial;
    last_serial_ = std::max(last_serial_, number.serial);
    ++in_flight_;
  });
}

void Announcer::handle_pages_refused(Job& job) {
  --in_flight_;
  job.serial = 0;
}

void Announcer::handle_answer(Job& job, Errc status, Instant now) {
  --in_flight_;
  if (status == Errc::ok) {
    job.serial = 0;
    job.notification.reset();
    job.landed_bytes = job.fed_bytes = job.pages.size_bytes();
    limit_ = std::min(limit_ + 1, kMostInFlight);
    backoff_ = {};
    ask_again_at_ = {};
  } else if (status == Errc::try_again) {
    job.serial = 0;
    if (!job.has_landed()) return;  // It was only asked about.
    limit_ = 1;
    if (now < ask_again_at_) return;
    for (auto each = waiting_.rbegin(); each != waiting_.rend(); ++each) {
      if (each->state.exchange(TransferState::held) == TransferState::held) break;
    }
    backoff_ = std::clamp(2 * backoff_, kShortestBackoff, kLongestBackoff);
    ask_again_at_ = now + backoff_;
  }
}

}  // namespace stile::handoff
