// A sealed stream that is nearly right, cut up anyhow at both ends. An Unsealer
// passes on what a plain reading of the whole stream finds, as soon as it can,
// and writes nothing else.
#include "lanes/unsealer.hpp"

#include <sys/socket.h>

#include <cerrno>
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
  return 1 + input.below(input.one_in(8) ? 65'536 : 256);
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

void append_run(Input& input, Record& stream) {
  const Bytes plain = input.one_in(2) ? any_bytes(input) : Bytes();
  std::vector<Bytes> chunks;
  const std::size_t count = input.below(input.one_in(8) ? lanes::kMaxChunks + 2 : 4);
  while (chunks.size() < count && total_size<Bytes>(chunks) < kLongestStreamBytes) {
    chunks.push_back(any_bytes(input));
  }
  const auto padding_bytes = static_cast<std::uint16_t>(input.below(lanes::kCacheLineBytes + 1));
  test::SealedRun run(plain, chunks, padding_bytes);
  if (input.one_in(8)) {
    run.header.plain_bytes = static_cast<std::uint32_t>(input.near(run.header.plain_bytes));
    run.header.chunks = static_cast<std::uint16_t>(input.near(run.header.chunks));
    for (lanes::Seal& seal : run.seals) seal.bytes = input.near(seal.bytes);
  }
  run.append_to(stream);
  if (input.one_in(16))
    stream[stream.size() - 1 - input.below(65'536) % stream.size()] ^= std::byte{1};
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
    for (const Part& part : parts_) {
      const std::size_t here = std::min(part.size, arrived - std::min(arrived, part.at));
      if (here == part.size || !part.sealed) known += here;
    }
    return known;
  }

  Record contents;
  std::size_t damage_known_at = SIZE_MAX;

 private:
  struct Part {
    std::size_t at;
    std::size_t size;
    bool sealed;
  };

  [[nodiscard]] std::size_t left() const { return stream_.size() - at_; }

  bool damaged() {
    damage_known_at = at_;
    return false;
  }

  void pass_on(std::size_t size, bool sealed) {
    parts_.push_back({at_, size, sealed});
    const Bytes bytes = stream_.subspan(at_, size);
    contents.insert(contents.end(), bytes.begin(), bytes.end());
    at_ += size;
  }

  template <typename T>
  T take() {
    at_ += sizeof(T);
    return Input(stream_.subspan(at_ - sizeof(T))).any<T>();
  }

  bool read_run() {
    if (left() < sizeof(lanes::RunHeader)) return false;
    const auto header = take<lanes::RunHeader>();
    if (header.chunks > lanes::kMaxChunks || header.padding_bytes >= lanes::kCacheLineBytes ||
        (header.chunks == 0 && header.plain_bytes == 0)) {
      return damaged();
    }
    if (left() < header.chunks * sizeof(lanes::Seal) + header.padding_bytes) return false;
    std::vector<lanes::Seal> seals(header.chunks);
    for (lanes::Seal& seal : seals) seal = take<lanes::Seal>();
    at_ += header.padding_bytes;
    for (const lanes::Seal& seal : seals) {
      if (seal.bytes == 0 || seal.bytes > kMaxChunkBytes) return damaged();
    }
    pass_on(std::min<std::size_t>(header.plain_bytes, left()), false);
    for (const lanes::Seal& seal : seals) {
      if (left() < seal.bytes) return false;
      if (lanes::checksum(stream_.subspan(at_, seal.bytes)) != seal.checksum) {
        at_ += seal.bytes;
        return damaged();
      }
      pass_on(seal.bytes, true);
    }
    return true;
  }

  Bytes stream_;
  std::size_t at_ = 0;
  std::vector<Part> parts_;
};

// Once the input has run out, steps are long, so that the stream is soon over.
std::size_t any_step(Input& input) {
  return input.empty() ? kMaxChunkBytes : any_size(input);
}

/// One read into a few slices, which must then begin with `expected`. Says whether it filled them.
bool read_and_compare(Input& input, lanes::Unsealer& unsealer, lanes::FaultySocket& socket,
                      Bytes expected, lanes::Transfer& got) {
  std::deque<GuardedMemory> memories;
  std::vector<MutableBytes> slices(1 + input.below(4));
  for (MutableBytes& slice : slices) slice = memories.emplace_back(any_step(input)).bytes();
  const std::byte fill = slices.front().front();
  got = unsealer.read(socket, slices);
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

void unseal(Input input, std::size_t plenty_of_buffers) {
  Record stream;
  for (std::size_t runs = 1 + input.below(6); runs > 0; --runs) {
    if (stream.size() < kLongestStreamBytes) append_run(input, stream);
  }
  const Reading reading(stream);

  // What is written to one of these can be read at once, so an input always does the same.
  std::array<int, 2> ends{};
  STILE_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
  const lanes::Socket sending{values::File(ends[0])};
  const lanes::FaultTable faults;
  lanes::FaultySocket receiving(lanes::Socket(values::File{ends[1]}), faults, {});

  lanes::ChunkBuffers buffers(plenty_of_buffers);
  const auto anothers = buffers.take();
  lanes::Unsealer unsealer(buffers);
  std::size_t passed = 0;
  for (std::size_t arrived = 0; arrived < stream.size();) {
    const Bytes unsent = Bytes(stream).subspan(arrived);
    arrived += sending.write({&unsent, 1}, any_step(input)).bytes;
    // As a node reads: again after a full read, or while the socket has more.
    lanes::Transfer got;
    for (bool full = true; got.error == 0 && (full || receiving.has_unread_bytes());) {
      const Bytes expected = Bytes(reading.contents).subspan(passed);
      const bool owned_up = unsealer.has_unread_bytes() || receiving.has_unread_bytes();
      full = read_and_compare(input, unsealer, receiving, expected, got);
      STILE_CHECK(got.bytes == 0 || owned_up);
      passed += got.bytes;
      if (input.one_in(4)) unsealer.trim();
    }
    STILE_CHECK(passed == reading.known_after(arrived));
    STILE_CHECK(got.error == (arrived >= reading.damage_known_at ? EBADMSG : 0));
    if (got.error != 0) return;
  }
}

}  // namespace

// Buffers are always scarce, or only while the Unsealer has one, or never.
void run(Input input) {
  for (const std::size_t plenty : {0, 1, 2}) unseal(input, plenty);
}

}  // namespace stile::fuzz
