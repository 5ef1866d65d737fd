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
      Parcel parcel{.bytes = room.first(from_.receive_some(room))};
      if (parcel.bytes.empty()) return post({.kind = Parcel::Kind::end});
      room = room.subspan(parcel.bytes.size());
      if (room.size() < kSmallestReadBytes) parcel.spent = std::move(filling_);
      post(std::move(parcel));
    }
  } catch (const std::system_error&) {
    post({.kind = Parcel::Kind::reset});
  }
}

void DelayLine::write_stream() {
  for (;;) {
    Parcel parcel = next_parcel();
    std::this_thread::sleep_until(parcel.due);
    if (!broken_) deliver(parcel);
    if (parcel.kind != Parcel::Kind::bytes) return;
    if (parcel.spent) give_back(std::move(parcel.spent));
  }
}

void DelayLine::deliver(const Parcel& parcel) {
  if (parcel.kind == Parcel::Kind::end) return to_.finish_sending();
  if (parcel.kind == Parcel::Kind::reset) return to_.reset();
  try {
    to_.send(parcel.bytes);
  } catch (const std::system_error&) {
    // The sender hears of it late too, behind whatever is on its way back. The
    // reset also ends our reader, whose remaining parcels are thrown away.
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

void DelayLine::post(Parcel parcel) {
  parcel.due = std::chrono::steady_clock::now() + delay_;
  const std::lock_guard lock(mutex_);
  parcels_.push_back(std::move(parcel));
  changed_.notify_one();
}

DelayLine::Parcel DelayLine::next_parcel() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return !parcels_.empty(); });
  Parcel parcel = std::move(parcels_.front());
  parcels_.pop_front();
  return parcel;
}

}  // namespace stile::bench::relay
