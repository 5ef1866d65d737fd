// Makes operator new fail, on chosen threads, from a chosen allocation on.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <set>

namespace stile::test {

using Threads = std::set<pid_t>;

[[nodiscard]] Threads all_threads();

/// Returns what `start` does, and adds the threads that it has started to `started`.
template <typename Start>
auto noting_threads(Threads& started, Start start) {
  const Threads before = all_threads();
  auto result = start();
  for (const pid_t thread : all_threads()) {
    if (!before.contains(thread)) started.insert(thread);
  }
  return result;
}

/// One at a time. It strikes `threads`, and any thread while it is inside exposed().
class Shortage {
 public:
  static constexpr std::int64_t kEndless = INT32_MAX;

  /// So many allocations succeed, then so many fail, and then memory is back.
  Shortage(const Threads& threads, std::int64_t successes, std::int64_t failures);
  Shortage(const Shortage&) = delete;
  Shortage& operator=(const Shortage&) = delete;
  ~Shortage() { end(); }

  static void end();
  [[nodiscard]] static std::int64_t failures();

  template <typename Call>
  static auto exposed(Call call) {
    const Exposure exposure;
    return call();
  }

 private:
  struct Exposure {
    Exposure();
    Exposure(const Exposure&) = delete;
    Exposure& operator=(const Exposure&) = delete;
    ~Exposure();
  };
};

}  // namespace stile::test
