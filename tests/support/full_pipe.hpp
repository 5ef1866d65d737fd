// A named pipe whose reader has stalled.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cstdlib>
#include <filesystem>
#include <string>

#include "os/file.hpp"

namespace stile::test {

class FullPipe {
 public:
  explicit FullPipe(const std::filesystem::path& path) {
    if (::mkfifo(path.c_str(), 0600) != 0) std::abort();
    ends_ = os::File(::open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
    while (::write(ends_.get(), "\n", 1) == 1) continue;
  }

  /// Takes what is in it.
  std::string drain() {
    std::string text;
    std::array<char, 4096> buffer{};
    for (ssize_t count = 0; (count = ::read(ends_.get(), buffer.data(), buffer.size())) > 0;) {
      text.append(buffer.data(), count);
    }
    return text;
  }

 private:
  os::File ends_;
};

}  // namespace stile::test
