#include "stile/tickets.hpp"

#include <vector>

#include "node/node_core.hpp"
#include "node/regions/region_table.hpp"
#include "node/tickets/ledger.hpp"
#include "os/uncancellable.hpp"

namespace stile {
namespace {

using Verb = node::TicketCall::Verb;

Status ask_for(Endpoint& endpoint, const node::TicketCall& open, CallResult& answer, Tag tag) {
  return endpoint.call({.service = Service::tickets,
                        .request = std::as_bytes(std::span(&open, 1)),
                        .result = &answer,
                        .in_order = false},
                       tag);
}

}  // namespace

Result<Tickets> Tickets::serve(Node& node) {
  auto ledger = node::Ledger::of_this_process();
  return node.serve(Service::tickets, *ledger).map([&](Serving serving) {
    return Tickets(std::move(ledger), std::move(serving));
  });
}

Tickets::Tickets(std::shared_ptr<node::Ledger> ledger, Serving serving)
    : ledger_(std::move(ledger)), serving_(std::move(serving)) {}

Result<Region> Tickets::register_region(Node& node, std::span<std::byte> memory) const {
  return register_region(node, memory, {});
}

Result<Region> Tickets::register_region(Node& node, std::span<std::byte> memory,
                                        const RegionOptions& options) const {
  if (ledger_.inherited()) return Birth::refusal();
  const os::Uncancellable uncancellable;
  constexpr Rights kRights = Rights::read | Rights::write;
  Result<Region> region = node.register_region(memory, kRights, nullptr, options.first_offset);
  if (!region) return region;
  std::vector<os::SharedFile> files;
  if (!region->device()) files = node::NodeCore::of(node).memory_map.shared_files(memory);
  const auto begin = reinterpret_cast<std::uintptr_t>(memory.data());
  ledger_->note_files({begin, begin + memory.size()}, files);
  node::Registration& registration = *region->registration_;
  registration.table().require_tickets(registration, ledger_.share());
  if (options.admits_plain_writes) registration.rights = kRights;
  return region;
}

Status Ticket::ask(Endpoint& endpoint, Request request, CallResult& answer, Tag tag) {
  return ask_for(endpoint, {request.writer, request.exclusive ? Verb::open_exclusive : Verb::open},
                 answer, tag);
}

Status Ticket::ask_standing(Endpoint& endpoint, std::uint64_t writer, CallResult& answer, Tag tag) {
  return ask_for(endpoint, {writer, Verb::open_standing}, answer, tag);
}

Result<Ticket> Ticket::from(const CallResult& answer) {
  if (answer.status != Errc::ok) return fail(answer.status);
  if (const auto number = answer.as<std::uint64_t>()) return Ticket(*number);
  return fail(Errc::not_found);
}

void Ticket::mark(std::span<Put> puts) const {
  for (Put& put : puts) {
    put.to.key = RegionKey{protocol::raw(put.to.key) ^ static_cast<std::uint32_t>(number_)};
  }
}

std::vector<Put> Ticket::marked(std::span<const Put> puts) const {
  std::vector<Put> ticketed(puts.begin(), puts.end());
  mark(ticketed);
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
