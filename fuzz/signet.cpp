// A chunk is sealed under any cipher, and someone without the key may then change it, its seal or
// its place. It opens only if nothing has changed, and is then what was sealed.
#include <algorithm>
#include <cstring>
#include <vector>

#include "input.hpp"
#include "lanes/record.hpp"

namespace stile::fuzz {
namespace {

using lanes::RecordHeader;
using Record = std::vector<std::byte>;

void meddle(Input& input, RecordHeader& seal, Record& chunk, std::uint64_t& number) {
  const MutableBytes fields = std::as_writable_bytes(std::span(&seal, 1));
  if (input.one_in(4)) fields[input.below(fields.size())] ^= input.any<std::byte>();
  if (input.one_in(4)) chunk[input.below(chunk.size())] ^= input.any<std::byte>();
  if (input.one_in(4)) number = input.near(number);
  if (input.one_in(2)) seal.check = seal.own_check(number);
  chunk.resize(seal.chunk_bytes);
}

}  // namespace

void run(Input input) {
  const auto cipher = static_cast<lanes::Cipher>(input.below(3));
  lanes::Signet sender;
  lanes::Signet receiver;
  for (lanes::Signet* signet : {&sender, &receiver}) signet->set_key({1}, cipher);
  for (std::uint64_t number = input.near(lanes::kRecordsPerKey); !input.empty(); ++number) {
    const std::size_t size = 1 + input.below(input.one_in(8) ? lanes::kMaxChunkBytes : 256);
    const Record plain(size, input.any<std::byte>());
    Record sent = plain;
    const RecordHeader seal = sender.encrypts()
                                  ? sender.encrypt(plain, sent.data(), number)
                                  : sender.seal(plain, number, input.any<std::uint8_t>());
    RecordHeader arrived = seal;
    Record chunk = sent;
    std::uint64_t place = number;
    meddle(input, arrived, chunk, place);
    const bool unchanged =
        place == number && chunk == sent && std::memcmp(&arrived, &seal, sizeof seal) == 0;
    const bool opened =
        arrived.check == arrived.own_check(place) && receiver.open(arrived, chunk, place);
    STILE_CHECK(opened == unchanged && (!opened || chunk == plain));
    if (input.one_in(4)) receiver.trim();
  }
}

}  // namespace stile::fuzz
