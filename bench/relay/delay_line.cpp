#include "bench/relay/delay_line.hpp"

#include <system_error>
#include <thread>

namespace stile::bench::relay {
namespace {

constexpr std::size_t kChunkBytes = 256 << 10;
constexpr std::size_t kSmallestReadBytes = 32 << 10;

// A line holds what this rate puts in flight, and a little more. Beyond that
// it stops reading, so a slow receiver still slows its sender.
constexpr std::size_t kBytesPerNanosecond = 10;
constexpr std::size_t kExtraChunks = 16;

}  // namespace

DelayLine::DelayLine(const Socket& from, const Socket& to, std::chrono::nanoseconds delay,
                     Workers& workers)
    : from_(from),
      to_(to),
      delay_(delay),
      unmade_chunks_(delay.count() * kBytesPerNanosecond / kChunkBytes + kExtraChunks),
      reader_(workers.start([this] { read_stream(); })),
      writer_(workers.start([this] { write_stream(); })) {}

DelayLine::~DelayLine() {
  reader_.wait();
  writer_.wait();
}

void DelayLine::read_stream() {
  try {
    for (std::span<std::byte> room;;) {
      if (!filling_) {
        filling_ = take_chunk();
        room = {filling_.get(), kChunkBytes};
      }
      Segment segment{.bytes = room.first(from_.receive_some(room))};
      if (segment.bytes.empty()) return post({.kind = Segment::Kind::end});
      room = room.subspan(segment.bytes.size());
      if (room.size() < kSmallestReadBytes) segment.spent = std::move(filling_);
      post(std::move(segment));
    }
  } catch (const std::system_error&) {
    post({.kind = Segment::Kind::reset});
  }
}

void DelayLine::write_stream() {
  for (;;) {
    Segment segment = next_segment();
    std::this_thread::sleep_until(segment.due);
    if (!broken_) deliver(segment);
    if (segment.kind != Segment::Kind::bytes) return;
    if (segment.spent) give_back(std::move(segment.spent));
  }
}

void DelayLine::deliver(const Segment& segment) {
  if (segment.kind == Segment::Kind::end) return to_.finish_sending();
  if (segment.kind == Segment::Kind::reset) return to_.reset();
  try {
    to_.send(segment.bytes);
  } catch (const std::system_error&) {
    // The sender hears of it late too, behind whatever is on its way back. The
    // reset also ends our reader, whose remaining segments are thrown away.
    broken_ = true;
    std::this_thread::sleep_for(delay_);
    from_.reset();
  }
}

DelayLine::Chunk DelayLine::take_chunk() {
  std::unique_lock lock(mutex_);
  if (spare_chunks_.empty() && unmade_chunks_ > 0) {
    --unmade_chunks_;
    return std::make_unique_for_overwrite<std::byte[]>(kChunkBytes);
  }
  changed_.wait(lock, [&] { return !spare_chunks_.empty(); });
  Chunk chunk = std::move(spare_chunks_.back());
  spare_chunks_.pop_back();
  return chunk;
}

void DelayLine::give_back(Chunk chunk) {
  const std::lock_guard lock(mutex_);
  spare_chunks_.push_back(std::move(chunk));
  changed_.notify_one();
}

void DelayLine::post(Segment segment) {
  segment.due = std::chrono::steady_clock::now() + delay_;
  const std::lock_guard lock(mutex_);
  segments_.push_back(std::move(segment));
  changed_.notify_one();
}

DelayLine::Segment DelayLine::next_segment() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return !segments_.empty(); });
  Segment segment = std::move(segments_.front());
  segments_.pop_front();
  return segment;
}

}  // namespace stile::bench::relay
