// A copy of the test's process, made by a bare fork().
#pragma once

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <string>
#include <utility>

#include "support/checks.hpp"

namespace stile::test {

class ForkedChild {
 public:
  /// Runs `body` in the child, where it may use EXPECT. A child that hangs is ended in time.
  template <typename Body>
  explicit ForkedChild(Body body) {
    std::fflush(stdout);
    pid_ = ::fork();
    if (pid_ < 0) give_up("cannot fork", __FILE__, __LINE__);
    if (pid_ > 0) return;
    ::alarm(2 * kPatience.count());
    [&]() noexcept { body(); }();
    std::fflush(stdout);
    ::_exit(testing::Test::HasFailure() ? 1 : 0);
  }
  ForkedChild(const ForkedChild&) = delete;
  ForkedChild& operator=(const ForkedChild&) = delete;
  ~ForkedChild() {
    if (pid_ == 0) return;
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }

  [[nodiscard]] bool succeeds() {
    int status = -1;
    ::waitpid(std::exchange(pid_, 0), &status, 0);
    return status == 0;
  }

  /// For a `body` that allocates. ASan does not lock its allocator for a fork, so if another thread
  /// were in it, the child would wait for that thread for ever.
  template <typename Body>
  [[nodiscard]] static ForkedChild at_rest(Body body) {
    await("the other threads sleep", [] { return others_sleep() && others_sleep(); });
    return ForkedChild(std::move(body));
  }

  /// A child that only exists, with whatever it has inherited. It has left fork() on return.
  [[nodiscard]] static ForkedChild idle() { return ForkedChild(); }

 private:
  ForkedChild() : ForkedChild([] { ::raise(SIGSTOP); }) { ::waitpid(pid_, nullptr, WUNTRACED); }

  static bool others_sleep() {
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      if (task.path().filename() == std::to_string(::gettid())) continue;
      std::string stat;
      std::getline(std::ifstream(task.path() / "stat"), stat);
      if (stat.find(") S ") == std::string::npos) return false;
    }
    return true;
  }

  pid_t pid_ = 0;
};

}  // namespace stile::test
