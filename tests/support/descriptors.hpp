#pragma once

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <algorithm>
#include <filesystem>

namespace stile::test {

/// For a test that holds both ends of hundreds of connections. A node reads the limit as it starts.
inline void allow_all_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

/// The limit of this process, and of a node that starts meanwhile.
class DescriptorLimit {
 public:
  explicit DescriptorLimit(rlim_t descriptors) {
    ::getrlimit(RLIMIT_NOFILE, &before_);
    const rlimit limit{descriptors, before_.rlim_max};
    EXPECT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  }
  ~DescriptorLimit() { ::setrlimit(RLIMIT_NOFILE, &before_); }

 private:
  rlimit before_{};
};

inline std::ptrdiff_t count_descriptors(bool (*counts)(const std::string& name)) {
  return std::ranges::count_if(
      std::filesystem::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
        std::error_code closed;
        return counts(std::filesystem::read_symlink(entry, closed).native()) && !closed;
      });
}

/// Not counting those under /proc, which threads have open for a moment now and then.
inline std::ptrdiff_t open_descriptors() {
  return count_descriptors([](const std::string& name) { return !name.starts_with("/proc/"); });
}

/// Unlike that count, this does not grow when a node starts another I/O thread.
inline std::ptrdiff_t open_sockets() {
  return count_descriptors([](const std::string& name) { return name.starts_with("socket:"); });
}

}  // namespace stile::test
