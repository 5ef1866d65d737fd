// Hands a 2 MiB block from one process to another. With no argument this is the
// receiver, which starts a copy of itself as the sender.
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <stile/stile.hpp>
#include <vector>

using namespace std::chrono_literals;

constexpr std::size_t kPieceBytes = 64 << 10;
constexpr std::size_t kBlockBytes = 32 * kPieceBytes;
constexpr std::size_t kCounterOffset = kBlockBytes;  // The counter follows the block.
constexpr std::byte kContent{0x5a};

template <typename T>
T must(stile::Result<T> result) {
  if (!result) {
    std::cerr << result.error().message() << '\n';
    std::_Exit(1);
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

bool send(const stile::Address& receiver) {
  const std::vector<std::byte> block(kBlockBytes, kContent);
  auto node = must(stile::Node::start({}));  // Four lanes on loopback.
  const auto inbox = must(stile::RegionHandle::parse(must(node.lookup(receiver, "inbox"))));
  auto peer = node.connect(receiver);

  // None of these calls waits. The pieces spread over the lanes, and land in any order.
  for (std::size_t at = 0; at < kBlockBytes; at += kPieceBytes) {
    must(peer.put(std::span(block).subspan(at, kPieceBytes), inbox.at(at)));
  }
  peer.fence();
  must(peer.add(inbox.at(kCounterOffset), 1, stile::Tag{1}));

  const auto done = node.completions().wait(10s);  // Speaks for the puts too.
  return done && done->ok();
}

bool receive(const char* program) {
  std::vector<std::byte> memory(kBlockBytes + sizeof(std::uint64_t));
  auto node = must(stile::Node::start({}));
  const auto inbox = must(node.register_region(memory));
  must(node.publish("inbox", inbox.handle().to_string()));

  const std::string address = node.address().to_string();
  if (fork() == 0) _exit(execlp(program, program, address.c_str(), nullptr));

  // Once the counter has moved, every piece is there.
  const bool whole =
      must(inbox.wait_until(kCounterOffset, 1, 10s)) &&
      std::ranges::count(std::span(memory).first(kBlockBytes), kContent) == kBlockBytes;
  std::cout << (whole ? "received the whole block\n" : "something went wrong\n");
  int sender_status = 1;
  wait(&sender_status);
  return whole && sender_status == 0;
}

int main(int argc, char** argv) {
  const bool ok = argc > 1 ? send(must(stile::Address::parse(argv[1]))) : receive(argv[0]);
  return ok ? 0 : 1;
}
