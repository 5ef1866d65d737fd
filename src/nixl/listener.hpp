// NIXL's listen thread: a well-known port at which peers fetch an agent's metadata and leave
// theirs.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "nixl/agent.hpp"
#include "nixl/exchange.hpp"
#include "stile/node.hpp"
#include "values/time.hpp"

namespace stile::nixl {

/// It has a node of its own, which registers no memory. So its handler may wait for the agent's
/// locks, and holds up no transfer.
class Listener final : public CallHandler {
 public:
  /// Beyond these a new exchange gets try_again, unless others have been abandoned.
  static constexpr std::size_t kMostUnfinished = 4096;
  static constexpr std::size_t kMostUnfinishedBytes = 64 << 20;
  static constexpr std::chrono::seconds kAbandonedAfter{2};
  /// With more peers than this, the agent is sent no new one.
  static constexpr std::size_t kMostPeers = 1 << 16;

  /// `config` is that of the agent's node, whose keys it has at all times. Port 0 picks a free one.
  /// `agent` and its node must outlive it.
  [[nodiscard]] static Result<std::unique_ptr<Listener>> start(Agent& agent, Config config,
                                                               std::uint16_t port);
  Listener(Agent& agent, Node node) : agent_(agent), node_(std::move(node)) {}

  [[nodiscard]] std::uint16_t port() const { return node_.address().lanes.front().socket.port; }

  CallResult handle(const Caller& caller, std::span<const std::byte> request) noexcept override;
  CallResult handle(const Caller& caller, std::span<const std::byte> request, Instant now) noexcept;

 private:
  struct Unfinished {
    std::uint64_t session = 0;
    ExchangeCall::Verb verb{};
    std::shared_ptr<std::string> bytes;  ///< Fetches of one edition share them, and count once.
    std::size_t total_bytes = 0;
    Instant moved_at{};
  };
  /// What the latest fetch was given.
  struct Offer {
    std::uint64_t edition = 0;
    Address address;
    std::weak_ptr<std::string> bytes;
  };
  using Place = std::list<Unfinished>::iterator;

  [[nodiscard]] Errc handle_send(const Caller& caller, const ExchangeCall& call,
                                 std::string_view part);
  [[nodiscard]] CallResult handle_fetch(const Caller& caller, const ExchangeCall& call);
  [[nodiscard]] Errc begin_fetch(const Caller& caller);
  [[nodiscard]] Place find(const Caller& caller);
  /// It ends the caller's earlier exchange.
  [[nodiscard]] bool make_room(const Caller& caller, std::size_t size_bytes);
  /// With bytes of its own.
  void begin(Unfinished exchange);
  std::shared_ptr<const std::string> end(Place exchange);

  Agent& agent_;
  std::mutex mutex_;
  std::list<Unfinished> unfinished_;  // Newest first.
  std::size_t unfinished_bytes_ = 0;
  Offer offer_;
  Instant now_;  // Of the call that is being handled.
  Node node_;
  std::optional<Serving> serving_;
};

}  // namespace stile::nixl
