// Lists of pages. One is a single piece if the origin keeps it whole, and otherwise a piece a page.
#include <algorithm>
#include <bit>

#include "sim/contents.hpp"
#include "sim/ledger.hpp"
#include "sim/markers.hpp"

namespace stile::sim {

// Its pages lie in any order in its buffer. The origin gets a table of its own, which is scribbled
// on when it has retired.
protocol::Request Ledger::issue_list(protocol::Request list, bool is_whole) {
  const std::size_t count = list.entries();
  const std::size_t page_bytes = list.length / count;
  std::vector<std::uint64_t>& table =
      tables_.emplace_back(list.remote_offsets().begin(), list.remote_offsets().end());
  std::byte* const buffer = buffers_.get() + std::exchange(lent_bytes_, lent_bytes_ + list.length);
  for (std::size_t at = 0; at < count; ++at) {
    table.push_back(std::bit_cast<std::uint64_t>(buffer + at * page_bytes));
    if (world_.random.one_in(2))
      std::swap(table.back(), table[count + world_.random.below(at + 1)]);
  }
  const Bytes contents = draw_contents(world_.random, list.length);
  Piece piece{{.opcode = list.opcode,
               .tagged = list.tagged,
               .batch_continues = list.batch_continues,
               .tag = calls_.size(),
               .at = list.at,
               .length = page_bytes},
              calls_.size(),
              epoch_};
  piece.resets = machine_.resets;
  for (std::size_t at = count; at-- > 0;) {
    piece.request.local = std::bit_cast<std::byte*>(table[count + at]);
    std::ranges::copy(contents.subspan(at * page_bytes, page_bytes), piece.request.local);
  }
  list = piece.request;

  const std::size_t first = pieces_.size();
  for (std::size_t at = 0; at < (is_whole ? 1 : count); ++at) {
    piece.request.at.offset = table[at];
    piece.request.local = std::bit_cast<std::byte*>(table[count + at]);
    piece.contents = contents.data() + at * page_bytes;
    pieces_.push_back(piece);
  }
  if (is_whole) pieces_.back().request.set_pages(std::span(table).first(count), &table[count]);
  STILE_RARE_IF(is_whole, "ledger: a list is one operation");
  STILE_RARE_IF(!is_whole, "ledger: a list is taken apart");
  world_.trace("origin {} call {}: {} of {} pages of {} bytes at {:x}, #{}..{} with barrier {}",
               origin_, calls_.size(), list.opcode == protocol::wire::Opcode::put ? "put" : "get",
               count, page_bytes, protocol::raw(list.at.key), first, pieces_.size() - 1, epoch_);
  note_process(list.at.owner);
  record_call(list.tagged, count);
  const std::vector<std::uint64_t>& lent = calls_.back().table = table;
  list.set_pages(std::span(lent).first(count), &lent[count]);
  return list;
}

// A mover takes neighbours together.
void Ledger::touched_pages(Memory& memory, std::size_t number, Bytes bytes) {
  const protocol::Request& list = pieces_[number].request;
  world_.require(takes_lists(world_.scenario, memory.owner), Checker::integrity,
                 "list #{} went to a process that takes none", number);
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), memory.rest_of_page(bytes.data(), list));
    touched_slice(memory, number, bytes.first(size));
    bytes = bytes.subspan(size);
  }
}

void Ledger::check_pages(std::size_t number) {
  const Piece& piece = pieces_[number];
  const protocol::Request& get = piece.request;
  const std::size_t page_bytes = get.length / get.entries();
  const auto* const addresses = std::bit_cast<const std::uint64_t*>(get.expected);
  for (std::size_t at = 0; at < get.entries(); ++at) {
    const Bytes page(std::bit_cast<const std::byte*>(addresses[at]), page_bytes);
    world_.require(std::ranges::count(piece.results, hash(page) + at * page_bytes) > 0,
                   Checker::order, "get #{} returned a page that memory did not hold in its turn",
                   number);
  }
}

}  // namespace stile::sim
