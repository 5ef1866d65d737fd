// Keeps an abandoned write from landing on a later one, where several writers share memory and its
// owner does not know of their requests, as in NIXL and Mooncake. One that knows can use grants.
//
// A write first takes a ticket, and tickets rise. The target refuses an older ticket's bytes where
// another writer's newer one has written. A writer that is alive then takes a new ticket and writes
// again. One that has died or given up cannot.
//
// What the owner's own process pulls through Transfers counts as a write with the newest ticket.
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
/// process, which may therefore register the same memory, or map the same file.
class Tickets {
 public:
  struct RegionOptions {
    std::uint64_t first_offset = 0;  ///< As for Node::register_region().
    /// For peers that know nothing of tickets. Their writes are not kept apart from any others.
    bool admits_plain_writes = false;
  };

  [[nodiscard]] static Result<Tickets> serve(Node& node);
  Tickets(Tickets&&) noexcept = default;
  Tickets& operator=(Tickets&& other) noexcept {
    serving_ = std::move(other.serving_);  // First, since the ledger is its handler.
    ledger_ = std::move(other.ledger_);
    return *this;
  }
  ~Tickets() = default;

  /// A region of that node which peers may read by its handle, and write only by Ticket::write().
  /// A put's key has its ticket in it. That leaves 63 bits to guess for a node that has no key to
  /// this process's ticketed regions, and at least 43 for one that has.
  [[nodiscard]] Result<Region> register_region(Node& node, std::span<std::byte> memory) const;
  [[nodiscard]] Result<Region> register_region(Node& node, std::span<std::byte> memory,
                                               const RegionOptions& options) const;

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
  /// The same, for a standing ticket. That serves any number of writes, even later ones, and lapses
  /// once it has gone unused for two seconds. It is refused wherever another writer has written
  /// since it was given. A peer before 0.4.0 answers invalid_argument.
  [[nodiscard]] static Status ask_standing(Endpoint& endpoint, std::uint64_t writer,
                                           CallResult& answer, Tag tag);
  /// Gives try_again during another writer's exclusive write.
  [[nodiscard]] static Result<Ticket> from(const CallResult& answer);

  /// As Endpoint::put(). The ticket is spent once that succeeds. If the endpoint's error is
  /// `access_denied`, the ticket was overtaken or has lapsed: reset, and ask for another.
  /// It may give `bad_key` if it lapsed a million tickets ago. Until this node has first written to
  /// that process, so may one that another node asked for, or one from before a wrong key.
  [[nodiscard]] Status write(Endpoint& endpoint, std::span<const Put> puts, Tag tag) const;
  /// The same, for a batch that more will follow. It does not spend the ticket.
  [[nodiscard]] Status write_part(Endpoint& endpoint, std::span<const Put> puts, Tag tag) const;
  /// Makes these puts, however they are then issued, like those of write_part().
  void mark(std::span<Put> puts) const;

 private:
  [[nodiscard]] std::vector<Put> marked(std::span<const Put> puts) const;

  explicit Ticket(std::uint64_t number) : number_(number) {}

  std::uint64_t number_;
};

}  // namespace stile
