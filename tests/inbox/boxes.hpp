// A node with an inbox and one that sends to it, both in this process.
#pragma once

#include <gmock/gmock.h>

#include <vector>

#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {

inline constexpr OutboxOptions kPatient{.deadline = 1h};

inline Errc outcome_of(const Delivery& delivery) {
  return code_of(delivery.wait(kPatience));
}

inline void await_state(const Outbox& outbox, TransferState state) {
  await("the outbox's state", [&] { return outbox.state() == state; });
}

struct Boxes : testing::Test {
  /// No two ids below a million have the same bytes.
  [[nodiscard]] ConstBytes bytes_of(std::uint64_t id, std::size_t size_bytes = kPieceBytes) const {
    return ConstBytes(source).subspan(id, size_bytes);
  }
  [[nodiscard]] Inbox open_inbox(std::size_t slots, std::size_t block_bytes = kPieceBytes) {
    return must(Inbox::open(receiver, {.slots = slots, .block_bytes = block_bytes}));
  }
  [[nodiscard]] Outbox open_outbox(const OutboxOptions& options = kPatient) {
    return must(Outbox::open(sender, receiver.address(), options));
  }
  Delivery send(Outbox& outbox, std::uint64_t id, std::size_t size_bytes = kPieceBytes) const {
    return must(outbox.send(bytes_of(id, size_bytes), id));
  }
  /// Takes the next block, and checks its bytes.
  [[nodiscard]] Block next(const Inbox& inbox) const {
    Block block = must(inbox.receive(kPatience));
    EXPECT_TRUE(same(must(block.data()), bytes_of(block.id(), block.size_bytes()))) << block.id();
    return block;
  }
  [[nodiscard]] static bool is_empty(const Inbox& inbox) { return !must(inbox.wait(0s)); }

  std::vector<std::byte> source = pattern(kBlockBytes + kMiB, 1);
  Node sender = must(Node::start({}));
  Node receiver = must(Node::start({}));
};

}  // namespace stile::test
