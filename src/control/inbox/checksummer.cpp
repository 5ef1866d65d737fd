#include "control/inbox/checksummer.hpp"

#include <sys/timerfd.h>

#include <algorithm>

namespace stile::control {
namespace {

using namespace std::chrono_literals;

/// A pass over so much takes less than a wakeup.
constexpr std::size_t kShortBytes = 64 << 10;
/// A block that was put off waits between one and two of these.
constexpr Duration kMoment = 5ms;
/// A program that waits for a block asks more often than this.
constexpr Duration kProgramsSilence = 250ms;

}  // namespace

Checksummer::Checksummer(const SlotsFile& file)
    : file_(file), timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)) {}

std::optional<std::uint64_t> Checksummer::checksum(Bytes block) const noexcept {
  if (block.size() > kShortBytes && Instant::clock::now() < keeping_up_until_.load())
    return SlotsFile::kPutOff;
  return file_.checksum(block);
}

bool Checksummer::add(const handoff::Arrival& arrival) {
  if (!file_.add(arrival)) return false;
  if (arrival.checksum == SlotsFile::kPutOff && !is_alarm_set_.exchange(true)) set_alarm(kMoment);
  return true;
}

void Checksummer::handle_request(std::uint64_t taken) {
  if (taken >= behind_until_) keeping_up_until_ = Instant::clock::now() + kProgramsSilence;
}

// One block at a time, so that programs are answered in between.
void Checksummer::handle_alarm(std::uint64_t taken) {
  for (next_ = std::max(next_, taken); next_ < due_below_;) {
    if (!file_.check_late(next_++)) continue;
    keeping_up_until_ = Instant();
    behind_until_ = file_.arrived();
    return;  // The timer stays readable.
  }
  set_alarm({});
  is_alarm_set_ = false;
  due_below_ = file_.arrived();
  if (next_ < due_below_ && !is_alarm_set_.exchange(true)) set_alarm(kMoment);
}

void Checksummer::finish(std::uint64_t taken) const {
  for (std::uint64_t each = std::max(next_, taken); each < file_.arrived(); ++each)
    file_.check_late(each);
}

/// Zero stops it. Either way it is no longer readable.
void Checksummer::set_alarm(Duration after) const {
  const itimerspec once{.it_interval = {}, .it_value = {.tv_sec = 0, .tv_nsec = after / 1ns}};
  ::timerfd_settime(timer_.get(), 0, &once, nullptr);
}

}  // namespace stile::control
