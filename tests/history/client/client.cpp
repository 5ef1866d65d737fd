#include "client.hpp"

#include <fstream>

namespace history {

std::vector<Kind> Options::kinds() const {
  using enum Kind;
  if (!congested) return {blocks, odd_blocks, layers, tally, probes, contention, churn};
  return {first_train, second_train, lone_blocks, batches,    odd_blocks,
          layers,      tally,        probes,      contention, churn};
}

std::optional<unsigned> Client::named(std::string_view announcement) const {
  unsigned peer = 0;
  std::ifstream file(options.directory / announcement);
  return file >> peer && peer != options.node ? std::optional(peer) : std::nullopt;
}

stile::Address Client::announced_address(unsigned peer) const {
  std::string text;
  if (!(std::ifstream(options.directory / fmt::format("{}.address", peer)) >> text)) {
    return options.addresses[peer];
  }
  const auto address = stile::Address::parse(text);
  if (!address) give_up(address.error().message());
  return *address;
}

}  // namespace history
