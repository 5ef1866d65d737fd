#include "os/idle_cores.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "os/file.hpp"
#include "os/uncancellable.hpp"
#include "values/text.hpp"
#include "values/words.hpp"

namespace stile::os {
namespace {

/// A core's name and ten numbers.
constexpr std::size_t kLongestLineBytes = 160;

}  // namespace

IdleCores::IdleCores(const Cores& cores, const std::filesystem::path& root)
    : cores_(cores), stat_file_(root.native() + "/proc/stat"), quotas_(core_quotas(root)) {}

std::optional<IdleCores::Look> IdleCores::since_last_look(Instant now) {
  const std::optional<Reading> before = std::exchange(last_, read(now));
  if (!before || !last_ || now <= before->at) return std::nullopt;

  const Duration passed = now - before->at;
  const auto in_cores = [&](Duration time) { return std::chrono::duration<float>(time) / passed; };
  Look look;
  for (unsigned core = 0; core < last_->idle.size(); ++core) {
    const Duration idle = last_->idle[core] - before->idle[core];
    look.spare += in_cores(idle);
    if (idle > Duration() && 4 * idle >= 3 * (passed - passed % kTick)) look.idle.add(core);
  }
  for (std::size_t at = 0; at < quotas_.size(); ++at) {
    const std::optional<Duration> from = before->used[at];
    const std::optional<Duration> to = last_->used[at];
    if (from && to) look.spare = std::min(look.spare, quotas_[at].cores - in_cores(*to - *from));
  }
  look.spare = std::max(look.spare, 0.0F);
  return look;
}

// After a line of totals, each core has one such as "cpu7 4705 150 1120 1644578 52 0 13 0 0 0".
// Its fourth and fifth numbers are idle time. What follows the cores can be far longer.
std::optional<IdleCores::Reading> IdleCores::read(Instant now) const {
  const Uncancellable uncancellable;
  Reading reading{.at = now, .idle = std::vector<Duration>(cores_.end())};
  std::string text((reading.idle.size() + 1) * kLongestLineBytes, '\0');
  const File file(::open(stat_file_.c_str(), O_RDONLY | O_CLOEXEC));
  const ssize_t size = file ? ::read(file.get(), text.data(), text.size()) : 0;

  std::size_t found = 0;
  std::uint64_t all_ticks = 0;
  for (std::string_view lines(text.data(), std::max<ssize_t>(size, 0)); lines.starts_with("cpu");) {
    std::string_view line = values::take_until(lines, '\n').substr(3);
    const auto next = [&] { return values::take_until(line, ' '); };
    const auto core = values::parse_digits<unsigned>(next());
    if (!core || *core >= reading.idle.size() || !cores_.contains(*core)) continue;
    for (int column = 1; column <= 5; ++column) {
      const std::uint64_t ticks = values::parse_digits<std::uint64_t>(next()).value_or(0);
      if (column >= 4) reading.idle[*core] += kTick * static_cast<Duration::rep>(ticks);
      all_ticks += ticks;
    }
    ++found;
  }
  // A container may number its cores afresh, and a sandbox may list only zeros.
  if (found < cores_.size() || all_ticks == 0) return std::nullopt;
  for (const Quota& quota : quotas_) reading.used.push_back(quota.used());
  return reading;
}

}  // namespace stile::os
