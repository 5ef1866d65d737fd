// One endpoint's work on a region of its own, and the promises checked against it.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "stile/stile.hpp"
#include "support/blocks.hpp"

namespace stile::test {

class Stream {
 public:
  static constexpr std::size_t kMostRounds = 4;

  /// If `exposed`, a shortage strikes the calling thread too, while it is issuing.
  Stream(Node& origin, Node& target, bool exposed);

  /// A handoff, a fetch-add, a small put, a get of the block and a flush, all tagged.
  /// Once the endpoint has refused one, the rest are not issued.
  void issue_round();
  void issue_reset();
  /// Waits for the outcome of all that was accepted, and checks each.
  void settle();
  /// Checks that closing has left every outcome in the queue.
  void close();
  /// Resets the endpoint, checks what the failure left behind, and starts afresh.
  void recover();
  void revoke() { region_.revoke(); }

  /// The first that was not ok, since the last reset.
  [[nodiscard]] Errc failure() const { return failure_; }

 private:
  enum class Kind : std::uint8_t { block, add, fetch, note, get, flush, reset };
  struct Call {
    Kind kind{};
    std::size_t round = 0;
  };

  template <typename Issue>
  void issue(Kind kind, Issue call);
  void check(const Completion& completion);
  void check_announced_blocks() const;
  [[nodiscard]] std::uint64_t word(std::size_t offset) const;
  [[nodiscard]] ConstBytes slot(std::size_t round) const;

  const bool exposed_;
  std::vector<std::byte> memory_;
  std::vector<std::byte> fetched_;
  Region region_;
  CompletionQueue completions_;
  Endpoint endpoint_;

  std::size_t rounds_ = 0;
  std::deque<Call> outstanding_;
  std::uint64_t accepted_ = 0;
  std::uint64_t completed_ = 0;
  bool refused_ = false;
  Errc failure_ = Errc::ok;
};

}  // namespace stile::test
