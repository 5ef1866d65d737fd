#include "os/cores.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <string>

#include "os/file.hpp"
#include "values/text.hpp"
#include "values/words.hpp"

namespace stile::os {
namespace {

namespace fs = std::filesystem;
using values::take_until;

/// Empty if it cannot be read. Paths are joined as strings: GCC 12's `/` can crash if memory runs
/// out.
std::string contents(const std::string& file) {
  std::string text = read_small_file(file, 16 << 10).value_or("");
  if (text.ends_with('\n')) text.pop_back();
  return text;
}

/// Microseconds in a period, and the period: "150000 100000". No limit is "max" or -1.
std::optional<float> cores_in(std::string_view quota) {
  const auto time = values::parse_digits<std::uint64_t>(take_until(quota, ' '));
  const auto period = values::parse_digits<std::uint64_t>(quota);
  if (time.value_or(0) == 0 || period.value_or(0) == 0) return std::nullopt;
  return static_cast<float>(*time) / static_cast<float>(*period);
}

bool names(std::string_view controllers, std::string_view wanted) {
  while (!controllers.empty()) {
    if (take_until(controllers, ',') == wanted) return true;
  }
  return false;
}

}  // namespace

std::optional<Cores> Cores::parse(std::string_view list) {
  if (list.empty() || list.ends_with(',')) return std::nullopt;
  Cores cores;
  while (!list.empty()) {
    const std::string_view range = take_until(list, ',');
    const std::size_t dash = range.find('-');
    const auto first = values::parse_digits<unsigned>(range.substr(0, dash));
    const auto last =
        dash == range.npos ? first : values::parse_digits<unsigned>(range.substr(dash + 1));
    if (!first || !last || *first > *last || *last >= CPU_SETSIZE) return std::nullopt;
    for (unsigned core = *first; core <= *last; ++core) cores.bits_.set(core);
  }
  return cores;
}

Cores Cores::allowed() {
  cpu_set_t set{};
  Cores cores;
  if (sched_getaffinity(0, sizeof set, &set) != 0) return cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) cores.bits_[core] = CPU_ISSET(core, &set);
  return cores;
}

Cores Cores::even() {
  Cores cores;
  for (unsigned core = 0; core < CPU_SETSIZE; core += 2) cores.add(core);
  return cores;
}

Cores Cores::near(std::string_view interface, const fs::path& root) {
  return parse(contents(fmt::format("{}/sys/class/net/{}/device/local_cpulist", root.native(),
                                    interface)))
      .value_or(Cores());
}

unsigned Cores::end() const {
  unsigned end = CPU_SETSIZE;
  while (end > 0 && !bits_[end - 1]) --end;
  return end;
}

void Cores::confine_this_thread() const {
  cpu_set_t set{};
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (bits_[core]) CPU_SET(core, &set);
  }
  sched_setaffinity(0, sizeof set, &set);
}

// Each line is like "0::/pods/a" or "3:cpu,cpuacct:/pods/a". In a container the mount may begin
// further down than the path does, and then only the path's root is there.
std::vector<Quota> core_quotas(const fs::path& root) {
  std::vector<Quota> quotas;
  const std::string groups = contents(root.native() + "/proc/self/cgroup");
  for (std::string_view lines = groups; !lines.empty();) {
    std::string_view line = take_until(lines, '\n');
    take_until(line, ':');
    const std::string_view controllers = take_until(line, ':');
    if (!controllers.empty() && !names(controllers, "cpu")) continue;
    for (std::string_view group = line;; group = group.substr(0, group.rfind('/'))) {
      const std::string at =
          fmt::format("{}/sys/fs/cgroup/{}{}/", root.native(), controllers, group);
      const auto cores = cores_in(controllers.empty() ? contents(at + "cpu.max")
                                                      : contents(at + "cpu.cfs_quota_us") + ' ' +
                                                            contents(at + "cpu.cfs_period_us"));
      if (cores)
        quotas.push_back({*cores, at + (controllers.empty() ? "cpu.stat" : "cpuacct.usage")});
      if (!group.starts_with('/')) break;
    }
  }
  return quotas;
}

std::optional<std::size_t> core_quota(const fs::path& root) {
  const std::vector<Quota> quotas = core_quotas(root);
  if (quotas.empty()) return std::nullopt;
  return static_cast<std::size_t>(
      std::ceil(std::ranges::min_element(quotas, {}, &Quota::cores)->cores));
}

// The first version's file has nanoseconds alone. The second's begins "usage_usec 4711".
std::optional<Duration> Quota::used() const {
  const std::string text = contents(usage_file);
  std::string_view lines = text;
  std::string_view line = take_until(lines, '\n');
  const bool in_microseconds = line.starts_with("usage_usec ");
  if (in_microseconds) take_until(line, ' ');
  const auto count = values::parse_digits<std::uint64_t>(line);
  if (!count) return std::nullopt;
  return Duration(static_cast<Duration::rep>(*count) * (in_microseconds ? 1000 : 1));
}

}  // namespace stile::os
