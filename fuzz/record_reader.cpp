// A sealed stream that is nearly right, cut up anyhow at both ends. An RecordReader
// passes on what a plain reading of the whole stream finds, as soon as it can,
// and writes nothing else.
#include "lanes/record_reader.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <vector>

#include "guarded_memory.hpp"
#include "input.hpp"
#include "support/sealed_runs.hpp"

namespace stile::fuzz {
namespace {

using lanes::kMaxChunkBytes;
using Record = std::vector<std::byte>;

constexpr std::size_t kLongestStreamBytes = 400 << 10;

std::size_t any_size(Input& input) {
  if (input.one_in(16)) return kMaxChunkBytes + 1 - input.below(4);
  return 1 + input.below(input.one_in(8) ? kMaxChunkBytes : 256);
}

Bytes any_bytes(Input& input) {
  static const Record noise = [] {
    Record bytes(2 * kMaxChunkBytes);
    for (std::size_t at = 0; at < bytes.size(); ++at) bytes[at] = std::byte(at * at / 7 + at / 251);
    return bytes;
  }();
  const std::size_t at = input.below(256);
  return Bytes(noise).subspan(at, any_size(input));
}

void append_run(Input& input, test::SealedStream& stream) {
  std::vector<Bytes> chunks;
  const std::size_t count = 1 + input.below(input.one_in(8) ? lanes::kMaxChunksPerRun + 1 : 4);
  while (chunks.size() < count && total_size<Bytes>(chunks) < kLongestStreamBytes) {
    chunks.push_back(any_bytes(input));
  }
  test::SealedRun run(chunks);
  if (input.one_in(8)) {
    for (lanes::RecordHeader& header : run.seals) {
      header.chunk_bytes = static_cast<std::uint16_t>(input.near(header.chunk_bytes));
      header.flags = static_cast<std::uint8_t>(input.near(header.flags));
    }
  }
  stream.append(run);
  Record& bytes = stream.bytes;
  if (input.one_in(16))
    bytes[bytes.size() - 1 - input.below(65'536) % bytes.size()] ^= std::byte{1};
}

/// What a stream holds, and how much of it must have arrived for each part to be known.
class Reading {
 public:
  explicit Reading(Bytes stream) : stream_(stream) {
    while (read_run()) {
    }
  }

  [[nodiscard]] std::size_t known_after(std::size_t arrived) const {
    std::size_t known = 0;
    for (const Part& part : parts_) known += part.at + part.size <= arrived ? part.size : 0;
    return known;
  }

  Record contents;
  std::size_t damage_known_at = SIZE_MAX;
  int error = 0;

 private:
  struct Part {
    std::size_t at;
    std::size_t size;
  };

  [[nodiscard]] std::size_t left() const { return stream_.size() - at_; }

  Bytes take(std::size_t size) {
    at_ += size;
    return stream_.subspan(at_ - size, size);
  }

  bool damaged() {
    damage_known_at = at_;
    error = lanes::RecordReader::kDamaged;
    return false;
  }

  bool read_run() {
    std::vector<lanes::RecordHeader> headers;
    do {
      if (left() < sizeof(lanes::RecordHeader)) return false;
      const lanes::RecordHeader header =
          headers.emplace_back(Input(take(sizeof header)).any<lanes::RecordHeader>());
      if (header.check != header.own_check(headers_++) || header.chunk_bytes == 0 ||
          header.chunk_bytes > kMaxChunkBytes || headers.size() > lanes::kMaxChunksPerRun) {
        return damaged();
      }
    } while ((headers.back().flags & lanes::RecordHeader::kMoreFollow) != 0);

    for (const lanes::RecordHeader& header : headers) {
      if (left() < header.chunk_bytes) return false;
      const Bytes chunk = take(header.chunk_bytes);
      if (std::bit_cast<std::array<std::uint64_t, 2>>(header.tag) !=
          std::array<std::uint64_t, 2>{lanes::checksum(chunk)}) {
        return damaged();
      }
      parts_.push_back({at_ - chunk.size(), chunk.size()});
      contents.insert(contents.end(), chunk.begin(), chunk.end());
    }
    return true;
  }

  std::uint64_t headers_ = 0;
  Bytes stream_;
  std::size_t at_ = 0;
  std::vector<Part> parts_;
};

// Once the input has run out, steps are long, so that the stream is soon over.
std::size_t any_step(Input& input) {
  return input.empty() ? kMaxChunkBytes : any_size(input);
}

/// One read into a few slices, which must then begin with `expected`. Says whether it filled them.
bool read_and_compare(Input& input, lanes::RecordReader& reader, lanes::FaultySocket& socket,
                      Bytes expected, lanes::IoResult& got) {
  std::deque<GuardedMemory> memories;
  std::vector<MutableBytes> slices(1 + input.below(4));
  for (MutableBytes& slice : slices) slice = memories.emplace_back(any_step(input)).bytes();
  const std::byte fill = slices.front().front();
  got = reader.read(socket, slices);
  STILE_CHECK(got.bytes <= expected.size());
  expected = expected.first(got.bytes);
  for (const MutableBytes slice : slices) {
    const std::size_t filled = std::min(slice.size(), expected.size());
    STILE_CHECK(filled == 0 || std::memcmp(slice.data(), expected.data(), filled) == 0);
    const Record blank(slice.size() - filled, fill);
    STILE_CHECK(blank.empty() || std::memcmp(&slice[filled], blank.data(), blank.size()) == 0);
    expected = expected.subspan(filled);
  }
  return got.bytes == total_size<MutableBytes>(slices);
}

}  // namespace

void run(Input input) {
  test::SealedStream sealed;
  for (std::size_t runs = 1 + input.below(6); runs > 0; --runs) {
    if (sealed.bytes.size() < kLongestStreamBytes) append_run(input, sealed);
  }
  const Record& stream = sealed.bytes;
  const Reading reading(stream);

  // What is written to one of these can be read at once, so an input always does the same.
  std::array<int, 2> ends{};
  STILE_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
  const lanes::Socket sending{os::File(ends[0])};
  const lanes::FaultTable faults;
  lanes::FaultySocket receiving(lanes::Socket(os::File{ends[1]}), faults, {});

  lanes::RecordReader reader;
  std::size_t passed = 0;
  for (std::size_t arrived = 0; arrived < stream.size();) {
    const Bytes unsent = Bytes(stream).subspan(arrived);
    arrived += sending.write({&unsent, 1}, any_step(input)).bytes;
    // As a node reads: again after a full read, or while the socket has more.
    lanes::IoResult got;
    for (bool full = true; got.error == 0 && (full || receiving.unread_bytes() > 0);) {
      const Bytes expected = Bytes(reading.contents).subspan(passed);
      const bool owned_up = reader.has_unread_bytes() || receiving.unread_bytes() > 0;
      full = read_and_compare(input, reader, receiving, expected, got);
      STILE_CHECK(got.bytes == 0 || owned_up);
      passed += got.bytes;
      if (input.one_in(4)) reader.trim();
    }
    STILE_CHECK(passed == reading.known_after(arrived));
    STILE_CHECK(got.error == (arrived >= reading.damage_known_at ? reading.error : 0));
    if (got.error != 0) return;
  }
}

}  // namespace stile::fuzz
