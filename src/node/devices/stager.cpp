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
  unstaged_.push_back({.first = queue.tail(),
                       .place = request.local_place(),
                       .pump = pump_for(request.device - 1),
                       .is_get = request.opcode == protocol::wire::Opcode::get,
                       .after_fence = queue.is_fenced()});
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
    find_places(chunk);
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
    if (next.first != chunk.pieces.end || next.pump != chunk.pump || next.is_get != chunk.is_get ||
        (next.after_fence && next.is_get) || chunk.bytes + size > CopyPump::kBufferBytes) {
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
  if (chunk.is_get) chunk.state = Chunk::State::in_use;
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
      chunk.state = chunk.failed ? Chunk::State::written : Chunk::State::to_write;
    }
    if (chunk.state == Chunk::State::to_read || chunk.state == Chunk::State::to_write)
      start_copy(chunk);
  }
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
    if (origin_.queue().has_succeeded(get)) {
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
  chunk.state = chunk.supplied ? Chunk::State::written : Chunk::State::in_use;
  if (chunk.supplied) origin_.handle_unlanded(chunk.pieces, code);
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
    if (chunk.supplied || chunk.pieces.begin < origin_.queue().floor()) continue;
    if (chunk.state != Chunk::State::in_use) break;
    std::byte* place = chunk.heap ? chunk.heap.get() : chunk.pinned.bytes().data();
    for (const memory::DevicePages& page : chunk.pages) {
      origin_.queue().supply(
          chunk.failed ? nullptr : std::exchange(place, place + page.count * page.page_bytes));
    }
    any = chunk.supplied = true;
  }
  return any;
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
