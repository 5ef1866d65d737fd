#include "stile/tickets.hpp"

#include <atomic>
#include <mutex>
#include <vector>

#include "node/regions/region_table.hpp"
#include "node/tickets/ledger.hpp"

namespace stile {
namespace {

using Verb = node::TicketCall::Verb;

/// Two nodes may register the same memory, so a process has one.
std::shared_ptr<node::Ledger> ledger_of_this_process() {
  struct Holder {
    Birth birth;
    node::Mutex mutex;
    std::weak_ptr<node::Ledger> ledger;
  };
  static std::atomic<Holder*> current{nullptr};
  Holder* holder = current.load();
  // A forked child leaves its parent's alone, since the lock may be held.
  while (holder == nullptr || holder->birth.inherited()) {
    auto fresh = std::make_unique<Holder>();
    if (current.compare_exchange_strong(holder, fresh.get())) holder = fresh.release();
  }
  const std::lock_guard lock(holder->mutex);
  std::shared_ptr<node::Ledger> ledger = holder->ledger.lock();
  if (!ledger) holder->ledger = ledger = std::make_shared<node::Ledger>();
  return ledger;
}

}  // namespace

Result<Tickets> Tickets::serve(Node& node) {
  auto ledger = ledger_of_this_process();
  return node.serve(Service::tickets, *ledger).map([&](Serving serving) {
    return Tickets(std::move(ledger), std::move(serving));
  });
}

Tickets::Tickets(std::shared_ptr<node::Ledger> ledger, Serving serving)
    : ledger_(std::move(ledger)), serving_(std::move(serving)) {}

Result<Region> Tickets::register_region(Node& node, std::span<std::byte> memory) const {
  if (ledger_.inherited()) return Birth::refusal();
  Result<Region> region = node.register_region(memory, Rights::read | Rights::write);
  if (region)
    region->registration_->table().require_tickets(*region->registration_, ledger_.share());
  return region;
}

Status Ticket::ask(Endpoint& endpoint, Request request, CallResult& answer, Tag tag) {
  const node::TicketCall open{request.writer,
                              request.exclusive ? Verb::open_exclusive : Verb::open};
  return endpoint.call({.service = Service::tickets,
                        .request = std::as_bytes(std::span(&open, 1)),
                        .result = &answer,
                        .in_order = false},
                       tag);
}

Result<Ticket> Ticket::from(const CallResult& answer) {
  if (answer.status != Errc::ok) return fail(answer.status);
  if (const auto number = answer.as<std::uint64_t>()) return Ticket(*number);
  return fail(Errc::not_found);
}

std::vector<Put> Ticket::marked(std::span<const Put> puts) const {
  std::vector<Put> ticketed(puts.begin(), puts.end());
  for (Put& put : ticketed) {
    put.to.key = RegionKey{protocol::raw(put.to.key) ^ static_cast<std::uint32_t>(number_)};
  }
  return ticketed;
}

Status Ticket::write_part(Endpoint& endpoint, std::span<const Put> puts, Tag tag) const {
  return endpoint.put(marked(puts), tag);
}

Status Ticket::write(Endpoint& endpoint, std::span<const Put> puts, Tag tag) const {
  const node::TicketCall close{number_, Verb::close};
  return endpoint.put_then_call(
      marked(puts), {.service = Service::tickets, .request = std::as_bytes(std::span(&close, 1))},
      tag);
}

}  // namespace stile
