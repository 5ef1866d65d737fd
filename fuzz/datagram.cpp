// Only a datagram that is whole and signed with an accepted key is read, and it is read as it was
// written.
#include "lanes/datagram.hpp"

#include <cstring>

#include "input.hpp"

namespace stile::fuzz {

void run(Input input) {
  using lanes::Datagram;
  const Bytes bytes = std::as_bytes(std::span(input.text()));
  const lanes::Keyring::Entries keys{{.key = {{1}}}, {.key = {{2}}}};
  if (const auto read = lanes::verify(bytes, keys))
    STILE_CHECK(std::ranges::equal(lanes::sign(read->datagram, read->key), bytes));
  if (bytes.size() <= sizeof(Datagram)) return;

  // No fuzzer finds a MAC, so its bytes are signed here, and then one is changed.
  Datagram written;
  std::memcpy(&written, bytes.data(), sizeof written);
  lanes::SignedDatagram sent = lanes::sign(written, keys.back().key);
  const auto read = lanes::verify(sent, keys);
  const bool is_known =
      written.kind == Datagram::Kind::question || written.kind == Datagram::Kind::answer;
  STILE_CHECK(read.has_value() == is_known);
  STILE_CHECK(!read || (read->datagram == written && read->key.bytes == keys.back().key.bytes));
  STILE_CHECK(!lanes::verify(sent, {keys.front()}));
  sent.at(std::to_integer<std::size_t>(bytes.back()) % sent.size()) ^= std::byte{1};
  STILE_CHECK(!lanes::verify(sent, keys));
}

}  // namespace stile::fuzz
