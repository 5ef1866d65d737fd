// Which blocks a node's receivers have not released, for senders that ask.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include "handoff/inbox/block_store.hpp"
#include "handoff/inbox/messages.hpp"
#include "node/mutex.hpp"

namespace stile::handoff {

/// It lasts as long as its node, so a sender can still ask once the inbox has gone. What it has to
/// forget, it answers as unknown, and never as released. Any thread may use it.
class ReleaseBook final : public CallHandler {
 public:
  static constexpr std::size_t kMostStreams = 1 << 14;
  /// Beyond one for each slot.
  static constexpr std::size_t kMostLost = 1 << 16;

  /// The node's own, with room for an inbox of so many slots.
  [[nodiscard]] static std::shared_ptr<ReleaseBook> of(Node& node, std::size_t slots);

  /// Before its sender is answered. It may throw bad_alloc.
  void add(const BlockName& block);
  void release(const BlockName& block) noexcept;
  /// From that time on it counts as never to be released. kNever takes that back.
  void lose(const BlockName& block, Instant at) noexcept;
  /// Gives senders that are asking a moment to hear the latest, since the node may be about to end.
  void linger() noexcept;

  CallResult handle(const Caller& caller, Bytes request) noexcept override;

 private:
  using StreamName = std::pair<std::uint64_t, std::uint64_t>;  // Its process, and its number.

  struct Stream {
    StreamName name;
    std::uint64_t known_from = 0;                ///< A serial.
    std::map<std::uint64_t, Instant> lost_at{};  ///< Of each that is unreleased, by its serial.
    Instant asked_at{};
    bool has_news = false;  ///< Since then.
  };

  [[nodiscard]] Stream* find(const StreamName& name);
  [[nodiscard]] bool owes_news();
  void forget_some();

  node::Mutex mutex_;
  std::list<Stream> by_age_;  // Of their latest blocks.
  std::map<StreamName, std::list<Stream>::iterator> streams_;
  std::size_t unreleased_ = 0;
  std::size_t most_unreleased_ = kMostLost;
  std::optional<Serving> serving_;
};

}  // namespace stile::handoff
