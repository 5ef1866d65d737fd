// A sender's part in a peer's drain: it stops accepting work for that process, and says when it has
// none left.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

#include "node/context.hpp"
#include "node/drain/commitments.hpp"
#include "node/tally.hpp"
#include "stile/calls.hpp"

namespace stile::node {

/// The request is empty, or one byte once the caller has no work of its own left. The status is
/// try_again while the callee may have work for the caller, and then ok.
inline constexpr Service kFarewellService{68};

/// A handler may not take endpoints' locks, so each call is answered from what this chore has found
/// since the last, and has it look again.
class Farewells final : public Task, public CallHandler {
 public:
  /// Slack for work that is on its way, such as a sender's first connection.
  static constexpr Duration kSettling = std::chrono::milliseconds(100);

  Farewells(Context& context, std::shared_ptr<Tally> tally,
            std::shared_ptr<Commitments> commitments)
      : context_(context), tally_(std::move(tally)), commitments_(std::move(commitments)) {}

  CallResult handle(const Caller& caller, Bytes request) noexcept override;
  Next run(std::uint32_t events) override;

  /// Snapshot ids of the endpoints that have no work, and whose peer has drained or has been failed
  /// for a minute.
  [[nodiscard]] static std::vector<std::uint64_t> departed_endpoints(const Context& context,
                                                                     Instant now);

 private:
  struct Asker {
    Address address;
    Instant first_at{};
    Instant last_at{};
    bool is_clear = false;
  };

  Context& context_;
  const std::shared_ptr<Tally> tally_;
  const std::shared_ptr<Commitments> commitments_;
  std::mutex mutex_;
  Instant look_at_{};
  std::map<std::uint64_t, Asker> askers_;  // By process.
};

}  // namespace stile::node
