#include "os/idle_cores.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "os/file.hpp"
#include "values/text.hpp"
#include "values/words.hpp"

namespace stile::os {
namespace {

/// A core's name and ten numbers.
constexpr std::size_t kLongestLineBytes = 160;

}  // namespace

IdleCores::IdleCores(const Cores& cores, const std::filesystem::path& root)
    : cores_(cores), stat_file_(root.native() + "/proc/stat"), quotas_(core_quotas(root)) {}

std::optional<float> IdleCores::since_last_look(Instant now) {
  std::optional<Reading> before = std::exchange(last_, std::nullopt);
  const std::optional<Duration> idle = idle_since_boot();
  if (!idle) return std::nullopt;
  Reading reading{now, *idle, {}};
  for (const Quota& quota : quotas_) reading.used.push_back(quota.used());
  const Reading& after = last_.emplace(std::move(reading));
  if (!before || now <= before->at) return std::nullopt;

  const auto in_cores = [&](Duration time) {
    return std::chrono::duration<float>(time) / (now - before->at);
  };
  float cores = in_cores(after.idle - before->idle);
  for (std::size_t at = 0; at < quotas_.size(); ++at) {
    if (!before->used[at] || !after.used[at]) continue;
    cores = std::min(cores, quotas_[at].cores - in_cores(*after.used[at] - *before->used[at]));
  }
  return std::max(cores, 0.0F);
}

// After a line of totals, each core has one such as "cpu7 4705 150 1120 1644578 52 0 13 0 0 0".
// Its fourth and fifth numbers are idle time. What follows the cores can be far longer.
std::optional<Duration> IdleCores::idle_since_boot() const {
  const File file(::open(stat_file_.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text((cores_.end() + 1) * kLongestLineBytes, '\0');
  const ssize_t size = file ? ::read(file.get(), text.data(), text.size()) : 0;
  std::string_view lines(text.data(), std::max<ssize_t>(size, 0));
  std::uint64_t ticks = 0;
  std::size_t found = 0;
  while (lines.starts_with("cpu")) {
    std::string_view line = values::take_until(lines, '\n').substr(3);
    const auto next = [&] {
      return values::parse_digits<std::uint64_t>(values::take_until(line, ' '));
    };
    const std::optional<std::uint64_t> core = next();
    if (!core || *core >= cores_.end() || !cores_.contains(static_cast<unsigned>(*core))) continue;
    for (int column = 1; column <= 5; ++column) {
      const std::uint64_t count = next().value_or(0);
      if (column >= 4) ticks += count;
    }
    ++found;
  }
  // A sandbox may list only zeros, and a container may number its cores afresh.
  if (found < cores_.size() || ticks == 0) return std::nullopt;
  return Duration(std::chrono::seconds(1)) / ::sysconf(_SC_CLK_TCK) * static_cast<Duration::rep>(ticks);
}

}  // namespace stile::os
