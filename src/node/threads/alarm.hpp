// One of the kernel's timers, which makes a descriptor readable when it rings.
#pragma once

#include <sys/timerfd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>

#include "os/file.hpp"
#include "values/check.hpp"
#include "values/time.hpp"

namespace stile::node {

class Alarm {
 public:
  /// Its file is empty if the system refuses.
  [[nodiscard]] static Alarm open() {
    Alarm alarm;
    alarm.file_ = os::File(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
    return alarm;
  }
  [[nodiscard]] const os::File& file() const { return file_; }

  /// It forgets an earlier time, and that it has rung. kNever stops it.
  void set(Instant at) const {
    const auto ns = at == kNever ? 0 : std::max<std::int64_t>(1, at.time_since_epoch().count());
    const itimerspec when{
        .it_value = {.tv_sec = ns / std::nano::den, .tv_nsec = ns % std::nano::den}};
    STILE_CHECK(::timerfd_settime(file_.get(), TFD_TIMER_ABSTIME, &when, nullptr) == 0);
  }
  /// Another thread may set it meanwhile, which does not wake this one.
  void wait() const {
    for (std::uint64_t rings = 0; ::read(file_.get(), &rings, sizeof rings) < 0;)
      STILE_CHECK(errno == EINTR);
  }

 private:
  os::File file_;
};

}  // namespace stile::node
