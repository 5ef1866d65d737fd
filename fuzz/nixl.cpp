// What a NIXL agent takes from its peers: metadata, descriptors and notifications.
#include "input.hpp"
#include "nixl/descriptors.hpp"
#include "nixl/peer_memory.hpp"

namespace stile::fuzz {
namespace {

using namespace nixl;

/// A descriptor is accepted just if some registration covers it, and comes back as it was given.
void check_lists(const Metadata& metadata, Input input) {
  const std::vector<Registration>& all = metadata.registrations;
  if (all.empty()) return;
  const auto peer = std::make_shared<Peer>(metadata.name, metadata.address);
  PreparedList list(peer, std::make_shared<Coverage>(all));
  std::vector<ByteRange> expected;
  while (!input.empty()) {
    const Registration& memory = all[input.below(std::min<std::size_t>(all.size(), 256))];
    const Strided more{input.near(memory.address), input.near(1), input.near(1), input.below(4)};
    std::vector<ByteRange> each;
    bool wraps = false;
    for (std::uint64_t at = more.address; each.size() < more.count;) {
      each.push_back({at, more.size_bytes});
      wraps |= each.size() < more.count && __builtin_add_overflow(at, more.stride_bytes, &at);
    }
    const bool is_inside = !wraps && std::ranges::any_of(all, [&](const Registration& one) {
      return std::ranges::all_of(each, [&](auto r) { return one.covers(r.offset, r.size_bytes); });
    });
    // Those of no bytes may point anywhere.
    const bool fits = more.stride_bytes == 0 || more.count - 1 <= UINT64_MAX / more.stride_bytes;
    const bool covered = is_inside || (more.size_bytes == 0 && fits);
    STILE_CHECK(list.append(more).has_value() == covered);
    if (covered) expected.insert(expected.end(), each.begin(), each.end());
  }
  STILE_CHECK(list.size() == expected.size());
  PageList pages(peer->address.incarnation, true);
  std::uint64_t total_bytes = 0;
  std::size_t hint = 0;
  for (std::size_t index = expected.size(); index-- > 0;) {
    const Piece piece = list.at(index, hint);
    STILE_CHECK(piece.address == expected[index].offset);
    STILE_CHECK(piece.size_bytes == expected[index].size_bytes);
    if (piece.size_bytes > UINT64_MAX - total_bytes) continue;
    pages.add(piece.memory, piece.address, piece.size_bytes);
    total_bytes += piece.size_bytes;
  }
  STILE_CHECK(pages.pages().size_bytes() == total_bytes);
}

void check_metadata(std::string_view bytes, Input input) {
  const Result<Metadata> metadata = Metadata::decode(bytes);
  if (!metadata) return;
  const Metadata again = Metadata::decode(metadata->encode()).value();
  STILE_CHECK(again.name == metadata->name && again.registrations == metadata->registrations);
  STILE_CHECK(again.address.incarnation == metadata->address.incarnation);
  STILE_CHECK(again.address.incarnation != 0);
  STILE_CHECK(again.is_partial == metadata->is_partial && again.others == metadata->others);
  PeerMemory memory;
  STILE_CHECK(memory.add(*metadata) && memory.add(again));
  check_lists(*metadata, input);
}

/// Sound metadata with a few bytes changed, and a checksum that hides it.
std::string forge(Input& input) {
  Metadata metadata{"peer", Address::parse("127.0.0.1:7000@00000000000000ab").value()};
  for (std::size_t count = input.below(5); count > 0; --count) {
    metadata.registrations.push_back({input.near(4096), input.near(8), RegionKey{count}});
  }
  std::string bytes(without_checksum(metadata.encode()).value());
  while (input.one_in(3)) {
    const std::size_t at = input.below(bytes.size());
    bytes[at] = input.any<char>();
  }
  if (input.one_in(8)) bytes.resize(input.below(bytes.size()));
  return with_checksum(bytes);
}

/// Whatever another process sends in between, a long message comes out whole.
void check_messages(Input input) {
  const std::string text(input.below(10000), 'm');
  MessageReader reader;
  Messages messages;
  Messages noise;
  std::size_t offset = 0;
  do {
    MessageWriter writer("peer");
    offset += writer.add(text, offset);
    reader.read(1, writer.bytes(), messages);
    std::string damaged = writer.bytes();
    while (input.one_in(2)) {
      const std::size_t at = input.below(20);
      damaged[at] = input.any<char>();
    }
    reader.read(2, damaged, noise);
  } while (offset < text.size());
  reader.read(2, input.text(), noise);
  STILE_CHECK(messages.size() == 1 && messages[0].first == "peer" && messages[0].second == text);
}

}  // namespace

void run(Input input) {
  check_metadata(input.text(), input);
  check_messages(input);
  const std::string forged = forge(input);
  check_metadata(forged, input);
}

}  // namespace stile::fuzz
