// One of an engine's transfers, from before it has a process and keys until it has an outcome.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "mooncake/peer_records.hpp"
#include "stile/doorbell.hpp"
#include "stile/process_local.hpp"
#include "stile/transfers.hpp"

namespace stile::mooncake {

/// It is tied to one process before its first byte is sent, and never to another. Any thread may
/// use it, and it may outlive its engine. In a forked child it has failed.
class Request {
 public:
  enum class Kind : std::uint8_t { write, read, question };

  explicit Request(Kind its_kind) : kind(its_kind) {}

  /// Does nothing if it has been given up. If `issue` throws, it is as it was. On a guess it stays
  /// pending until that has ended, and after that too if the peer has refused the key.
  void start(std::shared_ptr<PeerRecord> peer, bool is_guess,
             const std::function<Result<Transfer>(const Address&)>& issue);
  /// Waits for its guess, if it has one. False if the time ran out first.
  [[nodiscard]] bool wait_for_guess(Duration timeout);
  /// Ends it, unless it has started. A guess then counts as its start.
  void give_up(Error error);
  /// As Transfer's, whether it has started or not.
  void cancel();
  void abandon();

  /// False if the time ran out first. Otherwise its peer's record learns from the outcome.
  [[nodiscard]] bool wait(Duration timeout);
  /// Nothing, while it is running.
  [[nodiscard]] std::optional<Status> outcome() const;
  [[nodiscard]] std::optional<Error> error() const;
  [[nodiscard]] bool is_running() const;
  /// It has neither started nor been given up.
  [[nodiscard]] bool is_pending() const { return decided_.rings() == 0 && !birth_.inherited(); }
  /// Null unless it has started.
  [[nodiscard]] const Transfer* transfer() const;
  /// From its start until a wait() has seen its end.
  [[nodiscard]] std::optional<Address> peer() const;

  const Kind kind;

 private:
  Birth birth_;
  mutable std::mutex mutex_;
  std::shared_ptr<PeerRecord> peer_;
  std::optional<Transfer> guess_;
  Doorbell decided_;  // It rings once, after one of these is set for good.
  std::optional<Transfer> transfer_;
  std::optional<Error> failure_;
};

using SharedRequest = std::shared_ptr<Request>;

}  // namespace stile::mooncake
