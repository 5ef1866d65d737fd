// A node that transfers, and a peer for it: in this process, where its notifications can be taken.
#pragma once

#include <gmock/gmock.h>

#include <string>
#include <string_view>
#include <vector>

#include "stile/transfers.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {

inline TransferOptions notifying(std::string_view text, std::chrono::nanoseconds deadline = 2s) {
  return {.notify = std::as_bytes(std::span(text)), .deadline = deadline};
}

inline Errc outcome_of(const Transfer& transfer) {
  return code_of(transfer.wait(kPatience));
}

inline void await_state(const Transfer& transfer, TransferState state) {
  await("the transfer's state", [&] { return transfer.state() == state; });
}

struct Sender : testing::Test {
  static constexpr std::size_t kBytes = 48 * kMiB;

  [[nodiscard]] Bytes part(std::size_t offset, std::size_t size_bytes) {
    return Bytes(source).subspan(offset, size_bytes);
  }
  [[nodiscard]] Transfer push_to(const Address& peer, Bytes from, RemoteAddress to,
                                 const TransferOptions& options = {}) {
    return must(transfers.push(peer, Pages(from), {to, from.size()}, options));
  }

  std::vector<std::byte> source = pattern(kBytes, 1);
  Node sender = must(Node::start({}));
  Doorbell doorbell;
  Transfers transfers{sender, &doorbell};
};

struct SenderAndReceiver : Sender {
  [[nodiscard]] RemoteAddress at(std::size_t offset) const { return region.handle().at(offset); }
  /// To the same place in the receiver's memory.
  [[nodiscard]] Transfer push(std::size_t offset, std::size_t size_bytes,
                              const TransferOptions& options = {}) {
    return push_to(receiver.address(), part(offset, size_bytes), at(offset), options);
  }
  [[nodiscard]] bool has_landed(std::size_t offset, std::size_t size_bytes) {
    return same(part(offset, size_bytes), Bytes(memory).subspan(offset, size_bytes));
  }
  [[nodiscard]] std::vector<std::string> take_notifications() const {
    std::vector<std::string> texts;
    while (const auto note = receiver.notifications().poll()) {
      EXPECT_EQ(note->sender.incarnation, sender.incarnation());
      texts.emplace_back(reinterpret_cast<const char*>(note->data.data()), note->data.size());
    }
    return texts;
  }

  std::vector<std::byte> memory = std::vector<std::byte>(kBytes);
  Node receiver = must(Node::start({}));
  Region region = must(receiver.register_region(memory));
};

}  // namespace stile::test
