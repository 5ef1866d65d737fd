// A member of a fleet, whose peers say anything.
//
// Whatever they say, it reads only inside its tensors, in order, from members of one offer, and all
// that it sends fits in a call and can be decoded.
#include <deque>

#include "input.hpp"
#include "weights/member.hpp"

namespace stile::fuzz {
namespace {

using namespace weights;

constexpr std::uint64_t kTotalBytes = 1 << 20;
constexpr std::uint64_t kSelf = 1;

Address address_of(std::uint64_t process) {
  static const SocketAddress longest =
      SocketAddress::parse("[fd00:1111:2222:3333:4444:5555:6666:7777]:65535").value();
  return {std::vector<LaneAddress>(process % 2 == 0 ? kMaxLanes : 1, {longest}), process};
}

Message any_message(Input& input, const Member& member, std::uint64_t serial) {
  const auto flag = [&] { return static_cast<std::uint8_t>(input.below(2)); };
  Message message{
      .header = {.kind = static_cast<Kind>(input.below(6)),
                 .claim = static_cast<Claim>(input.below(3)),
                 .is_referred = flag(),
                 .is_passed = flag(),
                 .is_heartbeat = flag(),
                 .serial = input.near(serial),
                 .offer = {input.near(1), input.one_in(64) ? 1U : 0U},
                 .have_bytes = input.one_in(2)
                                   ? input.near(kTotalBytes)
                                   : kChunkBytes * input.near(chunks_in(member.stock().have_bytes)),
                 .catalogue = RegionKey{input.near(1)},
                 .upstream = {input.below(8), input.below(8)},
                 .above_host = input.below(8),
                 .bottleneck = {input.below(8), input.near(1), input.below(8)}}};
  for (std::size_t count = input.below(3); count > 0; --count)
    message.members.push_back(address_of(1 + input.below(8)));
  return message;
}

void check_parsers(Bytes bytes) {
  if (const auto message = decode(bytes)) STILE_CHECK(decode(encode(*message)));
  std::array<std::byte, 2> memory{};
  const std::array<FetchedTensor, 2> tensors{{{"a", memory}, {"c", {}}}};
  const Layout layout = Layout::make(tensors, {}, true).value();
  STILE_CHECK(layout.difference_from(bytes).size() < bytes.size() + 100);
  STILE_CHECK(find_type(bytes, 1).size() <= bytes.size());
}

}  // namespace

void run(Input input) {
  check_parsers(input.rest());
  Instant now{1h};
  Member member({.self = kSelf,
                 .lanes = address_of(kSelf).lanes,
                 .name = std::string(Weights::kMaxNameBytes, 'n'),
                 .total_bytes = kTotalBytes,
                 .offer = {1}},
                {.timeout = 30s, .progressed_at = now}, now);
  member.add_seed(address_of(2));
  std::uint64_t serial = 0;
  std::optional<std::uint64_t> era;
  std::deque<ByteRange> reads;
  while (!input.empty()) {
    const std::size_t event = input.below(8);
    if (event == 0) {
      now += 4ms * input.below(256);
    } else if (event <= 2 && !reads.empty() && input.one_in(16)) {
      input.one_in(2) ? member.handle_failed_read()
                      : member.handle_mismatch(reads.front().offset / kChunkBytes);
    } else if (event <= 2 && !reads.empty()) {
      STILE_CHECK(reads.front().offset == member.stock().have_bytes);
      member.handle_landed(now);
      reads.pop_front();
    } else if (const auto message = decode(encode(any_message(input, member, serial)))) {
      member.handle(address_of(1 + input.below(8)), *message, now);
    }
    if (const auto chunk = member.take_dispute())
      STILE_CHECK(*chunk * kChunkBytes < member.stock().have_bytes);
    member.advance(now);
    STILE_CHECK(member.stock().offer == OfferId{1});
    const std::optional<Source> source = member.source();
    const std::optional<std::uint64_t> present = source ? std::optional(source->era) : std::nullopt;
    if (std::exchange(era, present) != present) reads.clear();
    while (const auto range = member.next_read(now)) {
      STILE_CHECK(range->size_bytes > 0 && range->offset % kChunkBytes == 0);
      STILE_CHECK(range->offset + range->size_bytes <= kTotalBytes);
      reads.push_back(*range);
    }
    for (const Letter& letter : member.take_letters()) {
      const std::vector<std::byte> bytes = encode(letter.message);
      STILE_CHECK(bytes.size() <= kMaxCallBytes && decode(bytes));
      if (letter.message.header.kind == Kind::ask) serial = letter.message.header.serial;
    }
  }
}

}  // namespace stile::fuzz
