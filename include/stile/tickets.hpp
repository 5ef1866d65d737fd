// Keeps an abandoned write from landing on a later one, where several writers share memory and its
// owner does not know of their requests, as in Mooncake's API. An owner that knows can use grants.
//
// A write first takes a ticket, and tickets rise. The target refuses an older ticket's bytes where
// another writer's newer one has written. A writer that is alive then takes a new ticket and writes
// again. One that has died or given up cannot.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <utility>

#include "stile/calls.hpp"
#include "stile/endpoint.hpp"
#include "stile/node.hpp"

namespace stile {

namespace node {
class Ledger;
}

/// The owner's side. A node can have one at a time. Tickets are ordered across all the nodes of a
/// process, which may therefore register the same memory.
class Tickets {
 public:
  [[nodiscard]] static Result<Tickets> serve(Node& node);
  Tickets(Tickets&&) noexcept = default;
  Tickets& operator=(Tickets&& other) noexcept {
    serving_ = std::move(other.serving_);  // First, since the ledger is its handler.
    ledger_ = std::move(other.ledger_);
    return *this;
  }
  ~Tickets() = default;

  /// A region of that node which peers may read by its handle, and write only by Ticket::write().
  /// Tickets take up half of its key, so use it for memory that any admitted peer may write.
  [[nodiscard]] Result<Region> register_region(Node& node, std::span<std::byte> memory) const;

 private:
  Tickets(std::shared_ptr<node::Ledger> ledger, Serving serving);

  detail::ProcessLocal<node::Ledger> ledger_;
  Serving serving_;
};

/// The writer's side, which TransferOptions::ticketed sees to. Ask for one only once the write has
/// begun, and use it for that write alone.
class Ticket {
 public:
  struct Request {
    /// No two writers may share a number. One writer's writes are not kept apart, so after one
    /// has failed it must send no more until that endpoint's reset() has completed.
    std::uint64_t writer = 0;
    /// For a short write that keeps being refused. Other writers get no ticket until it has ended,
    /// or has delivered nothing for a second.
    bool exclusive = false;
  };

  /// A call that waits for nothing issued before it. `answer` must last until it completes.
  [[nodiscard]] static Status ask(Endpoint& endpoint, Request request, CallResult& answer, Tag tag);
  /// Gives try_again during another writer's exclusive write.
  [[nodiscard]] static Result<Ticket> from(const CallResult& answer);

  /// As Endpoint::put(). The ticket is spent once that succeeds. If the endpoint's error is
  /// `access_denied`, the ticket was overtaken or has lapsed: reset, and ask for another.
  [[nodiscard]] Status write(Endpoint& endpoint, std::span<const Put> puts, Tag tag) const;
  /// The same, for a batch that more will follow. It does not spend the ticket.
  [[nodiscard]] Status write_part(Endpoint& endpoint, std::span<const Put> puts, Tag tag) const;

 private:
  [[nodiscard]] std::vector<Put> marked(std::span<const Put> puts) const;

  explicit Ticket(std::uint64_t number) : number_(number) {}

  std::uint64_t number_;
};

}  // namespace stile
