// What a sender has heard from the metadata server of one name. It decides when the holder is
// unsure.
#pragma once

#include <mutex>

#include "mooncake/directory.hpp"

namespace stile::mooncake {

/// Any thread may use it. Its times are by boot_time().
class ServersWord {
 public:
  enum class Verdict : std::uint8_t {
    too_old,
    may_go_on,  ///< The server names that process, or is away and last named it.
    vacant,     ///< It has lost the entry, which a holder that reaches it will write again.
    replaced,   ///< It last named another.
  };

  /// Answers may come in any order.
  void note(Duration asked_at, const Result<Directory::Entry>& entry) {
    const bool is_vacant = !entry && entry.error().code() == Errc::not_found;
    const bool is_away = !entry && entry.error().code() == Errc::system;
    const std::lock_guard lock(mutex_);
    if (asked_at >= asked_at_) {
      asked_at_ = asked_at;
      is_vacant_ = is_vacant;
    }
    if (is_vacant || is_away || asked_at < named_at_) return;
    named_at_ = asked_at;
    named_ = entry ? entry->claimant : 0;  // A value that is no engine's displaces one too.
  }

  /// A look from before `oldest` can speak only against the process.
  [[nodiscard]] Verdict on(std::uint64_t process, Duration oldest) const {
    const std::lock_guard lock(mutex_);
    if (named_ != process) return Verdict::replaced;
    if (asked_at_ < oldest) return Verdict::too_old;
    return is_vacant_ ? Verdict::vacant : Verdict::may_go_on;
  }

 private:
  mutable std::mutex mutex_;
  Duration asked_at_ = Duration::min();
  bool is_vacant_ = false;
  Duration named_at_ = Duration::min();
  std::uint64_t named_ = 0;
};

}  // namespace stile::mooncake
