#include "bench/child.hpp"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <system_error>

namespace stile::bench {

Child::Child(std::string_view name, const std::function<void(const Socket&)>& body) {
  auto [ours, theirs] = Socket::pair();
  const pid_t parent = getpid();
  pid_ = fork();
  if (pid_ < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (pid_ > 0) {
    socket_ = std::move(ours);
    return;
  }

  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  ours = Socket();
  try {
    body(theirs);
    _exit(0);
  } catch (const std::exception& error) {
    fmt::print(stderr, "stile-bench: {}: {}\n", name, error.what());
    _exit(1);
  }
}

Child::~Child() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  (void)join();
}

bool Child::join() {
  int status = -1;
  while (waitpid(pid_, &status, 0) < 0 && errno == EINTR) {
  }
  pid_ = 0;
  return status == 0;
}

}  // namespace stile::bench
