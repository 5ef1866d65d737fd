#include "client.hpp"

#include <array>
#include <fstream>

namespace history {

std::vector<Kind> Options::kinds() const {
  using enum Kind;
  if (wide) return {wide_blocks, wide_layers, tally, probes, contention, churn};
  if (direct) return {odd_blocks, layers, churn};  // The rest have next to no payload.
  if (rdma) return {odd_blocks, layers, tally, probes, contention, churn};
  if (!congested) return {blocks, odd_blocks, layers, tally, probes, contention, churn};
  return {first_train, second_train, lone_blocks, batches,    odd_blocks,
          layers,      tally,        probes,      contention, churn};
}

unsigned Options::io_threads() const {
  // Plenty; none to spare; fewer than a train could use; and the default.
  constexpr std::array<unsigned, kMaxNodes> kWide{16, 1, 8, 0};
  return wide ? kWide.at(node) : 1 + node / 2 + node % 2;
}

unsigned Options::streams() const {
  // More than an endpoint may have on three lanes, and fewer. The other two nodes go by trial.
  // Of these two, one is killed, and they have one queue of each depth.
  constexpr std::array<unsigned, kMaxNodes> kWide{6, 0, 0, 3};
  return wide ? kWide.at(node) : 0;
}

Errand Client::errand(unsigned target, Kind kind) const {
  Errand errand;
  std::ifstream file(options.directory /
                     fmt::format("{}-{}-{}.errand", options.node, target, name(kind)));
  return file >> errand.number >> errand.what ? errand : Errand{};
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
