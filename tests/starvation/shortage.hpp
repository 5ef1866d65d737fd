// Makes operator new fail, on chosen threads, from a chosen allocation on.
#pragma once

#include <cstdint>
#include <set>

namespace stile::test {

/// Families of threads. A node starts most of its own late, so each family is known by something
/// that threads inherit, and that makes no difference here: its timer slack, in nanoseconds.
using Threads = std::set<int>;

/// While it lives, the threads that this one starts are a new family.
class Family {
 public:
  explicit Family(Threads& threads);
  Family(const Family&) = delete;
  Family& operator=(const Family&) = delete;
  ~Family();

 private:
  int own_slack_ns_;
};

/// Returns what `start` does. The threads that it starts, and any that those do, join `started`.
template <typename Start>
auto noting_threads(Threads& started, Start start) {
  const Family family(started);
  return start();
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
