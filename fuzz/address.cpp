// Whatever parses as an address is valid, and survives being printed.
#include "stile/address.hpp"

#include "input.hpp"

namespace stile::fuzz {

void run(Input input) {
  if (const auto socket = SocketAddress::parse(input.text())) {
    STILE_CHECK(SocketAddress::parse(socket->to_string()).value() == *socket);
  }
  const auto address = Address::parse(input.text());
  if (address) {
    STILE_CHECK(address->validate());
    STILE_CHECK(Address::parse(address->to_string()).value() == *address);
  } else {
    // The message ends up in logs and on terminals.
    const std::string_view message = address.error().message();
    STILE_CHECK(message.size() < 512);
    STILE_CHECK(std::ranges::all_of(message, [](char c) { return c >= ' ' && c <= '~'; }));
  }
}

}  // namespace stile::fuzz
