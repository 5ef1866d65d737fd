// What the application issues.
#include "sim/ledger.hpp"

#include "sim/contents.hpp"

namespace stile::sim {
namespace {

using protocol::wire::Opcode;

constexpr std::size_t kFirst = protocol::raw(protocol::Sequence::first);
/// For the handoffs that end a run, and a last burst that overshoots.
constexpr std::size_t kSpareTransfers = 64;

}  // namespace

Ledger::Ledger(World& world, const Keys& keys, Machine& machine, std::size_t origin)
    : world_(world),
      keys_(keys),
      machine_(machine),
      origin_(origin),
      pieces_(kFirst),
      stretches_{{.first = kFirst, .applied_below = kFirst}},
      epoch_(kFirst),
      buffers_size_(world.scenario.buffer_bytes +
                    kSpareTransfers * world.scenario.longest_transfer_bytes),
      buffers_(std::make_unique_for_overwrite<std::byte[]>(buffers_size_)) {
  pieces_.reserve(2 * world.scenario.requests);
}

protocol::Request Ledger::issue(protocol::Request request, bool is_whole) {
  if (request.is_list()) {
    if (request.length <= buffers_size_ - lent_bytes_) return issue_list(request, is_whole);
    request = {.opcode = request.opcode,
               .tagged = request.tagged,
               .batch_continues = request.batch_continues,
               .at = {request.at.key, 0, request.at.owner}};
  }
  // The last handoff may be tried until the buffers have run out. Transfers are then empty.
  if (protocol::wire::is_call(request.opcode) &&
      request.length + sizeof(CallResult) > buffers_size_ - lent_bytes_) {
    request = {.opcode = Opcode::put, .tagged = request.tagged, .at = {keys_[0]}};
  }
  request.tag = calls_.size();
  note_process(request.at.owner);
  const bool transfer = request.opcode == Opcode::put || request.opcode == Opcode::get;
  Bytes contents;
  if (request.strided) contents = lend_slices(request);
  if (transfer && !request.strided) {
    request.length = std::min(request.length, buffers_size_ - lent_bytes_);
    request.page = request.page && request.length > 0;
    request.local = buffers_.get() + lent_bytes_;
    lent_bytes_ += request.length;
    contents = draw_contents(world_.random, request.length);
    std::copy(contents.begin(), contents.end(), request.local);
  }
  if (protocol::wire::is_call(request.opcode)) contents = lend_to_call(request);
  const std::size_t first = pieces_.size();
  const std::size_t piece_bytes = transfer ? world_.scenario.tuning.piece_bytes : request.length;
  for (std::size_t done = 0; done == 0 || done < request.length; done += piece_bytes) {
    Piece piece{request, calls_.size(), request.release ? first : epoch_, contents.data() + done};
    piece.request.length = std::min(piece_bytes, request.length - done);
    piece.request.local += done;
    piece.resets = machine_.resets;
    if (transfer && !request.strided) {
      piece.request.operand = request.length - done - piece.request.length;
      piece.request.expected = done;
    }
    piece.request.at.offset += std::min(done, UINT64_MAX - request.at.offset);
    pieces_.push_back(std::move(piece));
  }
  constexpr std::array kNouns = {"put", "get", "atomic", "fetch",       "",
                                 "",    "",    "call",   "notification"};
  world_.trace("origin {} call {}: {} of {} bytes at {:x}:{}, #{}..{} with barrier {}", origin_,
               calls_.size(), kNouns.at(protocol::raw(request.opcode)), request.length,
               protocol::raw(request.at.key), request.at.offset, first, pieces_.size() - 1,
               pieces_.back().barrier);
  record_call(request.tagged);
  return request;
}

// Its gaps are scribbled on from the start. If the buffers have run out, it loses its strides.
Bytes Ledger::lend_slices(protocol::Request& request) {
  const std::vector<ByteRange> slices = slices_of(request.length, request.local_place().stride);
  const std::size_t extent = slices.back().offset + slices.back().size_bytes;
  if (extent > buffers_size_ - lent_bytes_) {
    request.strided = request.page = false;
    request.operand = request.expected = 0;
    return {};
  }
  request.local = buffers_.get() + std::exchange(lent_bytes_, lent_bytes_ + extent);
  std::fill_n(request.local, extent, kScribble);
  const Bytes contents = draw_contents(world_.random, request.length);
  for (Bytes rest = contents; const auto [offset, size] : slices) {
    std::ranges::copy(rest.first(size), request.local + offset);
    rest = rest.subspan(size);
  }
  return contents;
}

OptionalTag Ledger::flush(bool tagged) {
  world_.trace("origin {} call {}: flush", origin_, calls_.size());
  return record_call(tagged);
}

OptionalTag Ledger::reset(bool tagged) {
  cancel();
  world_.trace("origin {} call {}: reset", origin_, calls_.size());
  stretches_.push_back({.first = pieces_.size(), .applied_below = pieces_.size()});
  restart_excused_ = false;
  fence();
  return record_call(tagged);
}

void Ledger::give_up(Errc cause) {
  if (!stuck()) stretches_.back().failure = cause;
}

OptionalTag Ledger::record_call(bool tagged, std::size_t count) {
  calls_.push_back(
      {tagged, stuck(), stretches_.size() - 1, pieces_.size(), lent_bytes_, entries() + count});
  return tagged ? OptionalTag(Tag{calls_.size() - 1}) : std::nullopt;
}

}  // namespace stile::sim
