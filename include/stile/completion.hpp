// How the outcomes of operations reach the caller.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "stile/doorbell.hpp"
#include "stile/error.hpp"

namespace stile {

namespace node {
class Completions;
}

/// Asks for a completion, and comes back in it. Any value will do.
struct Tag {
  std::uint64_t value = 0;
};

/// Operations issued without a tag have no completion of their own.
using OptionalTag = std::optional<Tag>;

struct Completion {
  std::uint64_t tag = 0;
  /// For a fetching atomic that succeeded: the word as it was before.
  std::uint64_t value = 0;
  /// Endpoint::error() has the story behind anything but ok.
  Errc code = Errc::ok;

  [[nodiscard]] bool ok() const { return code == Errc::ok; }
};

/// Completions of one or more endpoints. Copies share the queue, and any thread
/// may use it. Nothing has to be polled for operations to make progress, but
/// while a million completions lie unread, tagged operations get try_again.
class CompletionQueue {
 public:
  /// Rings `doorbell`, if given, when completions arrive. It must outlive the
  /// queue and its endpoints.
  explicit CompletionQueue(Doorbell* doorbell = nullptr);

  /// Takes what is there, up to the size of `out`, and says how many.
  [[nodiscard]] std::size_t poll(std::span<Completion> out) const;

  /// As poll(), but sleeps while there is nothing. 0 means that the time ran out.
  [[nodiscard]] std::size_t wait(std::span<Completion> out, std::chrono::nanoseconds timeout) const;
  [[nodiscard]] std::optional<Completion> wait(std::chrono::nanoseconds timeout) const;

  /// A descriptor for event loops, readable while the queue is not empty. It
  /// stays the queue's: do not read or close it.
  [[nodiscard]] Result<int> descriptor() const;

 private:
  friend class Node;
  std::shared_ptr<node::Completions> queue_;
};

}  // namespace stile
