// Sets of processor cores, and how many of them this process may really use.
#pragma once

#include <sched.h>

#include <bitset>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "values/time.hpp"

namespace stile::os {

class Cores {
 public:
  /// A list as Linux writes them, such as "0-7,16-23".
  [[nodiscard]] static std::optional<Cores> parse(std::string_view list);
  /// Those that the calling thread may run on.
  [[nodiscard]] static Cores allowed();
  [[nodiscard]] static Cores even();
  /// Those of the card's NUMA node. None if the system does not say, as for a virtual card.
  [[nodiscard]] static Cores near(std::string_view interface,
                                  const std::filesystem::path& root = "/");

  void add(unsigned core) { bits_.set(core); }
  [[nodiscard]] bool empty() const { return bits_.none(); }
  [[nodiscard]] bool contains(unsigned core) const { return bits_[core]; }
  [[nodiscard]] std::size_t size() const { return bits_.count(); }
  /// One more than its highest core.
  [[nodiscard]] unsigned end() const;
  /// If the system refuses, the thread stays where it may be.
  void confine_this_thread() const;

  friend Cores operator&(Cores a, const Cores& b) {
    a.bits_ &= b.bits_;
    return a;
  }
  friend Cores operator|(Cores a, const Cores& b) {
    a.bits_ |= b.bits_;
    return a;
  }
  friend bool operator==(const Cores&, const Cores&) = default;

 private:
  std::bitset<CPU_SETSIZE> bits_;
};

/// A cgroup's limit on CPU time. Both versions of cgroups are understood.
struct Quota {
  float cores = 0;
  std::string usage_file;

  /// By all the group's processes, ever.
  [[nodiscard]] std::optional<Duration> used() const;
};

/// Those of the process's cgroup and the ones above it.
[[nodiscard]] std::vector<Quota> core_quotas(const std::filesystem::path& root = "/");
/// The tightest of them, rounded up.
[[nodiscard]] std::optional<std::size_t> core_quota(const std::filesystem::path& root = "/");

}  // namespace stile::os
