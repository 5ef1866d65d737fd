// A target has one I/O thread, and a page that takes 4 s to fault in. One peer puts into that page,
// and another pings. In the control the page comes at once.
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <stile/stile.hpp>

namespace {

using namespace std::chrono_literals;

alignas(65536) std::byte page[65536];
std::atomic<bool> touched = false;
unsigned delay_seconds = 4;

void fault_in(int /*signal*/) {
  touched = true;
  ::sleep(delay_seconds);
  ::mprotect(page, sizeof page, PROT_READ | PROT_WRITE);
}

}  // namespace

int main(int count, char** /*words*/) {
  if (count > 1) delay_seconds = 0;
  auto target = stile::Node::start({.io_threads = 1}).value();
  auto unlucky = stile::Node::start({}).value();
  auto other = stile::Node::start({}).value();
  const auto region = target.register_region(page).value();
  std::signal(SIGSEGV, fault_in);
  ::mprotect(page, sizeof page, PROT_NONE);

  const std::byte word[8]{};
  auto writer = unlucky.connect(target.address());
  auto pinger = other.connect(target.address());
  if (!writer.put(word, region.handle().at(0))) return 2;
  while (!touched) ::usleep(1000);
  if (!pinger.ping(stile::Tag{})) return 2;
  const auto done = other.completions().wait(30s);
  if (!done) return 2;
  std::puts(done->ok() ? "HELD: the other peer was answered" : "BUG: the other peer failed");
  return done->ok() ? 0 : 1;
}
