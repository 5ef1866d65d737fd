#include "node/devices/stager.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

#include "memory/doubt.hpp"
#include "node/devices/device_pages.hpp"
#include "node/outbound/outbound.hpp"

namespace stile::node {
namespace {

using protocol::Sequence;

/// Enough to keep the lanes busy through a copy. It is also what a dead peer costs.
constexpr std::size_t kMostUnsentBytes = 4 << 20;
/// With what is in flight, or waits to complete. The widest window is 32 MiB.
constexpr std::size_t kMostBytes = 48 << 20;
/// Every call to the origin looks at them all.
constexpr std::size_t kMostChunks = 64;
/// To copy so little once more is cheaper than to keep a whole buffer for it.
constexpr std::size_t kLeastLoanBytes = 64 << 10;
/// A lane that has declined one new put will decline the next. Its next request comes within this.
constexpr std::size_t kReadAheadBytes = 2 * kMostUnsentBytes;

}  // namespace

bool Stager::Chunk::holds_callers_memory() const {
  return is_get ? state != State::written && !failed : state == State::reading;
}

std::shared_ptr<CopyClient> Stager::share() {
  return {outbound_.shared_from_this(), this};
}

CopyPump* Stager::pump_for(int ordinal) {
  if (last_pump_ != nullptr && last_pump_->ordinal() == ordinal) return last_pump_;
  Context& context = outbound_.context();
  const auto pump = context.devices.pump(ordinal, Devices::Side::origin, context.scheduler);
  if (!pump) failure_ = Error(Errc::device_failed, std::string(pump.error().message()));
  return last_pump_ = pump ? pump->get() : nullptr;
}

void Stager::issue(const protocol::Request& request) {
  protocol::EndpointQueue& queue = origin_.queue();
  queue.begin_staging();
  Place place = request.local_place();
  place.device = request.device;
  unstaged_.push_back({.first = queue.tail(),
                       .place = place,
                       .pump = pump_for(request.device - 1),
                       .is_get = request.opcode == protocol::wire::Opcode::get,
                       .after_fence = queue.is_fenced(),
                       .is_offered = request.is_worth_a_reference() &&
                                     outbound_.context().movers.may_reach(place)});
  try {
    origin_.issue(request);
  } catch (...) {
    unstaged_.pop_back();
    throw;
  }
}

void Stager::watch_hung_gets() noexcept {
  for (std::size_t ordinal = 0; ordinal < hung_.size(); ++ordinal)
    hung_[ordinal] = hung_[ordinal] && memory::is_in_doubt(static_cast<int>(ordinal));
  if (hung_.any()) origin_.handle_hung_get();
}

void Stager::advance() noexcept {
  if (hung_.any()) watch_hung_gets();
  if (unstaged_.empty() && chunks_.empty()) return;
  for (bool news = true; news;) {
    try {
      drop_what_is_over();
      heed_need();
      cut_chunks();
      start_copies();
      news = supply();
      news |= hold_back();
      if (news) origin_.handle_staged();
    } catch (const std::bad_alloc&) {
      outbound_.context().scheduler.count_allocation_failure();
      for (Chunk& chunk : chunks_) {
        if (chunk.state == Chunk::State::to_write) fail(chunk, Errc::origin_failed);
      }
      std::ignore = hold_back();
      origin_.abandon();
      news = true;
    }
  }
}

// Only a failure settles what has no place yet.
void Stager::drop_what_is_over() noexcept {
  const protocol::EndpointQueue& queue = origin_.queue();
  while (!unstaged_.empty() && unstaged_.front().first < queue.floor()) unstaged_.pop_front();
  chunks_.remove_if([&](const Chunk& chunk) {
    if (chunk.state == Chunk::State::reading || chunk.state == Chunk::State::writing) return false;
    return chunk.supplied ? chunk.pieces.end <= queue.head() : chunk.pieces.begin < queue.floor();
  });
}

// A retransmission says nothing about the lanes that new work will take.
void Stager::heed_need() {
  const Sequence needed = origin_.queue().take_need();
  const bool is_new = needed >= std::exchange(unsent_, origin_.unsent());
  if (needed == Sequence::none) return;
  if (is_new) read_ahead_bytes_ = kReadAheadBytes;
  for (Chunk& chunk : chunks_) {
    if (chunk.state != Chunk::State::in_place) continue;
    if (chunk.pieces.contains(needed) || (is_new && chunk.pieces.end > unsent_)) find_places(chunk);
  }
}

void Stager::cut_chunks() {
  if (unstaged_.empty()) return;
  std::size_t bytes = 0;
  std::size_t unsent_bytes = 0;
  for (const Chunk& chunk : chunks_) {
    bytes += chunk.bytes;
    if (chunk.pieces.end > origin_.unsent()) unsent_bytes += chunk.bytes;
  }
  while (!unstaged_.empty() && bytes < kMostBytes && unsent_bytes < kMostUnsentBytes &&
         chunks_.size() < kMostChunks) {
    Chunk chunk = cut_chunk();
    if (chunk.is_offered && !chunk.is_get && read_ahead_bytes_ == 0) {
      chunk.state = Chunk::State::in_place;
    } else {
      find_places(chunk);
      if (!chunk.is_get) read_ahead_bytes_ -= std::min(read_ahead_bytes_, chunk.bytes);
    }
    bytes += chunk.bytes;
    unsent_bytes += chunk.bytes;
    chunks_.push_back(std::move(chunk));
  }
}

// A get that is fenced behind another cannot leave until that one's chunk has been written.
Stager::Chunk Stager::cut_chunk() {
  const Unstaged first = unstaged_.front();
  Chunk chunk{.pieces = {first.first, first.first}, .pump = first.pump, .is_get = first.is_get};
  unstaged_.front().after_fence = false;
  while (!unstaged_.empty()) {
    Unstaged& next = unstaged_.front();
    const std::size_t size = std::min(next.place.size(), outbound_.context().tuning.piece_bytes);
    const bool is_offered =
        next.is_offered && next.pump != nullptr && size > protocol::wire::kMaxInlineBytes;
    if (chunk.pages.empty()) chunk.is_offered = is_offered;
    if (next.first != chunk.pieces.end || next.pump != chunk.pump || next.is_get != chunk.is_get ||
        is_offered != chunk.is_offered || (next.after_fence && next.is_get) ||
        chunk.bytes + size > CopyPump::kBufferBytes) {
      break;
    }
    chunk.pages.push_back(device_pages({next.place.start, size, next.place.stride}));
    chunk.bytes += size;
    next.first = ++chunk.pieces.end;
    next.place = {next.place.start + size, next.place.size() - size};  // Slices are one piece.
    if (next.place.size_bytes == 0) unstaged_.pop_front();
  }
  return chunk;
}

void Stager::find_places(Chunk& chunk) {
  chunk.state = chunk.is_get ? Chunk::State::in_use : Chunk::State::to_read;
  if (chunk.pump == nullptr) return fail(chunk, Errc::device_failed);
  if (chunk.bytes >= kLeastLoanBytes && chunk.pump->begin_long_loan()) {
    chunk.loan.reset(chunk.pump);
    if (auto buffer = chunk.pump->take_buffer(*this)) {
      chunk.pinned = std::move(*buffer);
      return;
    }
    chunk.loan.reset();
  }
  chunk.heap = std::make_unique_for_overwrite<std::byte[]>(chunk.bytes);
}

void Stager::start_copies() {
  const protocol::EndpointQueue& queue = origin_.queue();
  for (Chunk& chunk : chunks_) {
    if (chunk.is_get && chunk.supplied && chunk.state == Chunk::State::in_use &&
        chunk.pieces.end <= queue.floor() && chunk.pieces.end <= origin_.in_use()) {
      chunk.state = Chunk::State::written;
      for (Sequence get = chunk.pieces.begin; get < chunk.pieces.end && !chunk.failed; ++get) {
        if (is_to_be_written(get)) chunk.state = Chunk::State::to_write;
      }
    }
    if (chunk.lacks_bytes && chunk.state == Chunk::State::to_read) skip_settled(chunk);
    if (chunk.state == Chunk::State::to_read || chunk.state == Chunk::State::to_write)
      start_copy(chunk);
  }
}

// Those that a mover has read meanwhile may have completed, and their memory be gone.
void Stager::skip_settled(Chunk& chunk) const {
  const Sequence floor = std::clamp(origin_.queue().floor(), chunk.pieces.begin, chunk.pieces.end);
  const auto kept = chunk.pages.begin() + static_cast<std::ptrdiff_t>(floor - chunk.pieces.begin);
  for (auto page = chunk.pages.begin(); page != kept; ++page)
    chunk.bytes -= page->count * page->page_bytes;
  chunk.pages.erase(chunk.pages.begin(), kept);
  chunk.pieces.begin = floor;
  if (chunk.pages.empty()) chunk.state = Chunk::State::in_use;
}

bool Stager::is_to_be_written(Sequence get) const {
  const protocol::EndpointQueue& queue = origin_.queue();
  if (!queue.has_succeeded(get)) return false;
  const auto* const piece = queue.device_piece(get);
  return piece == nullptr || !piece->was_pulled;
}

void Stager::start_copy(Chunk& chunk) {
  memory::Copy copy{
      .id = std::bit_cast<memory::CopyId>(&chunk),
      .direction = chunk.is_get ? memory::Direction::to_device : memory::Direction::to_host};
  if (chunk.pinned) {
    copy.buffer = std::move(chunk.pinned);
  } else if (auto buffer = chunk.pump->take_buffer(*this)) {
    copy.buffer = std::move(*buffer);
  } else {
    if (buffer.error().code() != Errc::try_again) fail(chunk, Errc::device_failed);
    return;
  }
  copy.pages = chunk.is_get ? pack_replies(chunk, copy.buffer.bytes().data()) : chunk.pages;
  if (copy.pages.empty()) {
    chunk.state = Chunk::State::written;
  } else if (chunk.pump->submit(*this, std::move(copy))) {
    chunk.state = chunk.is_get ? Chunk::State::writing : Chunk::State::reading;
  } else {
    fail(chunk, Errc::device_failed);
  }
}

// The place of a get that has failed holds whatever the buffer was last used for.
std::vector<memory::DevicePages> Stager::pack_replies(const Chunk& chunk, std::byte* to) const {
  std::vector<memory::DevicePages> pages;
  const std::byte* from = chunk.heap ? chunk.heap.get() : to;
  Sequence get = chunk.pieces.begin;
  for (const memory::DevicePages& page : chunk.pages) {
    const std::size_t size = page.count * page.page_bytes;
    if (is_to_be_written(get)) {
      pages.push_back(page);
      to = from == to ? to + size : std::copy(from, from + size, to);
    }
    from += size;
    ++get;
  }
  return pages;
}

void Stager::handle_copy(memory::EndedCopy& ended) {
  const Outbound::Access origin = outbound_.visit();
  end_copy(*std::bit_cast<Chunk*>(ended.copy.id), ended);
}

void Stager::handle_free_buffer() {
  const Outbound::Access origin = outbound_.visit();
}

void Stager::end_copy(Chunk& chunk, memory::EndedCopy& ended) {
  if (chunk.is_get && ended.code == Errc::device_failed) hung_[chunk.pump->ordinal()] = true;
  if (ended.code != Errc::ok) return fail(chunk, Errc::device_failed);
  chunk.state = chunk.is_get ? Chunk::State::written : Chunk::State::in_use;
  if (chunk.is_get) {
    chunk.loan.reset();
  } else if (chunk.loan) {
    chunk.pinned = std::move(ended.copy.buffer);
  } else {
    std::copy_n(ended.copy.buffer.bytes().data(), chunk.bytes, chunk.heap.get());
  }
  ended.copy.buffer = {};
}

void Stager::fail(Chunk& chunk, Errc code) noexcept {
  chunk.failed = true;
  chunk.loan.reset();
  const bool has_replies = chunk.is_get && chunk.supplied;
  chunk.state = has_replies ? Chunk::State::written : Chunk::State::in_use;
  if (has_replies) origin_.handle_unlanded(chunk.pieces, code);
  if (chunk.pump == nullptr || code != Errc::device_failed) return;
  try {
    const Status health = chunk.pump->health();
    failure_ = !health ? health.error()
                       : Error(code, fmt::format("CUDA device {} refused a copy: a buffer may have "
                                                 "been freed before its completion",
                                                 chunk.pump->ordinal()));
  } catch (const std::exception&) {
    failure_ = Error(code);
  }
}

// True if there was anything.
bool Stager::supply() {
  bool any = false;
  for (Chunk& chunk : chunks_) {
    if (chunk.supplied) {
      if (!chunk.lacks_bytes || chunk.state != Chunk::State::in_use) continue;
      if (chunk.failed) origin_.handle_unstaged(chunk.pieces);
    } else {
      if (chunk.pieces.begin < origin_.queue().floor()) continue;
      if (chunk.state != Chunk::State::in_use && chunk.state != Chunk::State::in_place) break;
    }
    supply(chunk);
    any = true;
  }
  return any;
}

void Stager::supply(Chunk& chunk) {
  protocol::EndpointQueue& queue = origin_.queue();
  const bool has_bytes = !chunk.failed && chunk.state == Chunk::State::in_use;
  std::byte* next = chunk.heap ? chunk.heap.get() : chunk.pinned.bytes().data();
  Sequence piece = chunk.pieces.begin;
  for (const memory::DevicePages& page : chunk.pages) {
    std::byte* const staged =
        has_bytes ? std::exchange(next, next + page.count * page.page_bytes) : nullptr;
    if (!chunk.supplied) {
      const bool is_offered = chunk.is_offered && !chunk.failed;
      queue.supply({piece, staged, is_offered ? place_of(page, chunk.pump->number()) : Place()});
    } else if (piece >= queue.floor()) {
      queue.supply_bytes(piece, staged);
    }
    ++piece;
  }
  chunk.supplied = true;
  chunk.lacks_bytes = chunk.state == Chunk::State::in_place;
}

// True if that has changed.
bool Stager::hold_back() noexcept {
  protocol::EndpointQueue::Unlanded oldest;
  for (const Chunk& chunk : chunks_) {
    if (!chunk.holds_callers_memory()) continue;
    oldest.piece = std::min(oldest.piece, chunk.pieces.begin);
    if (chunk.is_get) oldest.get = std::min(oldest.get, chunk.pieces.begin);
  }
  return origin_.queue().set_unlanded(oldest);
}

}  // namespace stile::node
