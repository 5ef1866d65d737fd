// An engine's constants that tests change. Users have no way to.
#pragma once

#include <cstddef>
#include <ctime>
#include <functional>
#include <span>
#include <string>

#include "stile/region.hpp"
#include "values/time.hpp"

namespace stile::mooncake {

struct Tuning {
  /// Unless STILE_CONFIG has one. Transfers ride out an outage of etcd that is shorter, and an
  /// engine's start waits for longer.
  std::chrono::seconds name_lease{10};
  /// How often an engine looks at its entry in an HTTP server. Its lease is a multiple of that.
  Duration http_look_every = std::chrono::seconds(1);
  /// A copy of a peer's table that has gone unused for so long is dropped by a later call.
  Duration copy_life = std::chrono::seconds(20);
  /// The rest of what is known of a name is small, and guards against restarts and late bytes. It
  /// is forgotten only when there are so many names, and this one has gone unused for so long.
  std::size_t many_names = 1024;
  Duration name_life = std::chrono::hours(1);
  /// A managed buffer's address is not used again until so many others, or bytes, are freed.
  std::size_t most_resting = 1 << 16;
  std::size_t most_resting_bytes = std::size_t{16} << 30;
  /// After so many answers in quick succession, a short transfer has no question before it.
  unsigned streak = 32;
  /// See fresh_port.hpp. Empty for the user's own.
  std::string ports_file;

  // No test may steer the machine's clocks, or can hold a thread at a chosen step. So it stands in
  // for those here. Each is called with no lock held.
  std::function<Duration(clockid_t)> read_clock;
  /// Called once a question's moment has been taken, and before it is sent.
  std::function<void()> before_question;
  /// Called with the first region that was asked for, and the answer, which it may change.
  std::function<void(RegionKey, std::span<std::byte>)> after_answer;
};

}  // namespace stile::mooncake
