#include "lanes/record_writer.hpp"

#include <algorithm>
#include <array>
#include <cstring>

#include "lanes/prefetch.hpp"

namespace stile::lanes {
namespace {

/// A batch is summed before any of it leaves, so a long one would keep the other end
/// waiting. But a small remainder is not worth a system call.
std::size_t batch_of(std::size_t bytes) {
  return bytes < kBatchBytes + kBatchBytes / 2 ? bytes : kBatchBytes;
}

Bytes bytes_of(const RecordHeader& header) {
  return std::as_bytes(std::span(&header, 1));
}

/// Such slices cost less to copy together than to seal and send one by one.
bool is_short(Bytes slice) {
  return !slice.empty() && slice.size() <= kMaxChunkBytes / 3;
}

/// Copies a chunk's worth to `room`, or about `wanted_bytes` if that is less. It cuts no short
/// slice, so none of one is passed on before all of it has been checked.
Bytes pack(SliceCursor<Bytes>& from, std::size_t wanted_bytes, MutableBytes room) {
  std::size_t size = 0;
  do {
    const Bytes later = from.peek(pages_ahead(from.peek().size()));
    const Bytes slice = from.take(kMaxChunkBytes);
    copy_cold_page(slice, &room[size], later);
    size += slice.size();
  } while (size < wanted_bytes && is_short(from.peek()) &&
           size + from.peek().size() <= kMaxChunkBytes);
  return room.first(size);
}

}  // namespace

IoResult RecordWriter::write(FaultySocket& socket, std::span<const Bytes> from, Handling handling) {
  Cursor cursor(from);
  const std::size_t total = total_size(from);
  for (std::size_t left = total; left > 0;) {
    const Step step =
        owed_.empty() ? copy(socket, cursor, batch_of(left), handling, left) : pay(socket, left);
    cursor.skip(step.taken_bytes);
    left -= step.taken_bytes;
    if (!step.whole) return {total - left, step.error};
  }
  return {.bytes = total};
}

// A run for each chunk. The caller may get its buffer back before a full socket has room
// again, so whatever has been promised by then must be copied, and this way that is little.
RecordWriter::Step RecordWriter::copy(FaultySocket& socket, Cursor from, std::size_t bytes,
                                      Handling handling, std::size_t offered_bytes) {
  struct Run {
    RecordHeader header;
    Bytes chunk;
  };
  std::array<Run, kMaxSlices / 2> storage;
  MutableBytes room;  // What is left of the scratch buffer, once it is needed.
  std::size_t count = 0;
  std::size_t sealed_bytes = 0;
  SliceList<Bytes> list;
  for (; count < storage.size() && sealed_bytes < bytes; ++count) {
    Run& run = storage[count];
    const bool packed = handling.snapshot || (is_short(from.peek()) && is_short(from.peek(1)));
    if (packed || signet_.encrypts()) {
      if (room.empty()) room = scratch_.of_this_thread();
      // Behind its header, so that a series of such runs is one slice to the kernel.
      const MutableBytes place = room.subspan(sizeof(RecordHeader));
      const Bytes plain =
          packed ? pack(from, bytes - sealed_bytes, place) : from.take(kMaxChunkBytes);
      run.chunk = place.first(plain.size());
      run.header = signet_.encrypts() ? signet_.encrypt(plain, place.data(), headers_ + count)
                                      : signet_.seal(plain, headers_ + count);
      std::memcpy(room.data(), &run.header, sizeof(RecordHeader));
      list.push(room.first(sizeof(RecordHeader) + run.chunk.size()));
      room = room.subspan(sizeof(RecordHeader) + run.chunk.size());
    } else {
      run.chunk = from.take(kMaxChunkBytes);
      run.header = signet_.seal(run.chunk, headers_ + count);
      list.push(bytes_of(run.header));
      list.push(run.chunk);
    }
    sealed_bytes += run.chunk.size();
  }
  const bool is_followed = handling.is_followed || sealed_bytes < offered_bytes;
  const IoResult sent = socket.write(list.slices(), is_followed ? Sending::more : Sending::copy);

  Step step{.whole = sent.bytes == list.bytes(), .error = sent.error};
  std::size_t left = sent.bytes;
  for (const auto& [header, chunk] : std::span(storage).first(count)) {
    const std::size_t of_header = std::min(left, sizeof header);
    const std::size_t of_chunk = std::min(left - of_header, chunk.size());
    left -= of_header + of_chunk;
    step.taken_bytes += of_chunk;
    ++headers_;
    if (of_chunk == chunk.size()) continue;
    // Even if none of it left: the next try then sums nothing until the socket has room.
    owe(bytes_of(header).subspan(of_header));
    owe(chunk.subspan(of_chunk));
    owed_caller_bytes_ = static_cast<std::uint16_t>(chunk.size() - of_chunk);
    break;  // No byte of the later runs has left, so their numbers may be used again.
  }
  return step;
}

RecordWriter::Step RecordWriter::pay(FaultySocket& socket, std::size_t offered_bytes) {
  const Bytes owed(owed_);
  const IoResult sent =
      socket.write({&owed, 1}, owed_caller_bytes_ < offered_bytes ? Sending::more : Sending::copy);
  owed_.erase(owed_.begin(), owed_.begin() + static_cast<std::ptrdiff_t>(sent.bytes));
  const std::size_t taken =
      owed_caller_bytes_ - std::min<std::size_t>(owed_caller_bytes_, owed_.size());
  owed_caller_bytes_ -= static_cast<std::uint16_t>(taken);
  return {taken, owed_.empty(), sent.error};
}

}  // namespace stile::lanes
