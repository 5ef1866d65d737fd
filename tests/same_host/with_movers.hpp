// What the tests of payload by reference between real nodes share.
#pragma once

#include <algorithm>
#include <cstdlib>

#include "support/pair.hpp"

namespace stile::test {

// NOLINTNEXTLINE(concurrency-mt-unsafe): no thread has started.
inline const int kHasMovers = ::setenv("STILE_MOVERS", "1", /*replace=*/1);

/// So that the next operation is sure to go by the connection that has joined.
[[nodiscard]] inline Config one_lane() {
  return {.lanes = {{.listen = "127.0.0.1:0"}}};
}

[[nodiscard]] inline Counters counters_of(const Node& node) {
  return node.snapshot().counters;
}

[[nodiscard]] inline Errc put_and_wait(Node& origin, Endpoint& endpoint, ConstBytes source,
                                       RemoteAddress to) {
  must(endpoint.put(source, to, Tag{0}));
  return next_completion(origin.completions()).code;
}

/// Puts until one has gone by reference.
inline void join_movers(Node& origin, Endpoint& endpoint, RemoteAddress to) {
  const std::vector<std::byte> piece = pattern(kPieceBytes, 99);
  const std::uint64_t before = counters_of(origin).referenced_bytes;
  await("a put goes by reference", [&] {
    EXPECT_EQ(put_and_wait(origin, endpoint, piece, to), Errc::ok);
    return counters_of(origin).referenced_bytes > before;
  });
}

/// Calls a function, as a handler that revokes would.
template <typename Action>
class Doer final : public CallHandler {
 public:
  explicit Doer(Action action) : action_(std::move(action)) {}
  CallResult handle(const Caller& /*caller*/, ConstBytes /*request*/) noexcept override {
    return {.status = action_()};
  }

 private:
  Action action_;
};

}  // namespace stile::test
