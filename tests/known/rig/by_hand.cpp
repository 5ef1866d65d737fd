// A node that does one thing at a time, as told on stdin, and prints a line for each.
//   by_hand                 serves a counter, and first prints its address and the region's key
//   by_hand ADDRESS KEY     connects, and takes `add`, `reset` and `key KEY`
// Its lanes are given as cards, so that it starts with whichever have addresses.

#include <chrono>
#include <cstdint>
#include <iostream>
#include <span>
#include <stile/stile.hpp>
#include <string>

namespace {

const char* outcome(stile::Node& node, const stile::Status& issued) {
  const stile::Errc code = issued ? node.completions().wait(std::chrono::seconds(20)).value().code
                                  : issued.error().code();
  if (code == stile::Errc::ok) return "ok";
  if (code == stile::Errc::peer_failed) return "peer_failed";
  return code == stile::Errc::peer_restarted ? "peer_restarted" : "other";
}

}  // namespace

int main(int argc, char** argv) {
  stile::Config config;
  config.key = stile::ClusterKey{{1}};
  config.lanes = {{.listen = "%l0:7000"},
                  {.listen = "%l1:7001"},
                  {.listen = "%l2:7002"},
                  {.listen = "%l3:7003", .fallback = true}};
  static std::uint64_t counter[1];
  stile::Node node = stile::Node::start(config).value();
  const stile::Region region =
      node.register_region(std::as_writable_bytes(std::span(counter))).value();
  std::cout << node.address().to_string() << ' ' << static_cast<std::uint64_t>(region.handle().key)
            << std::endl;
  std::string line;
  if (argc < 3) {
    std::getline(std::cin, line);
    return 0;
  }
  stile::Endpoint endpoint = node.connect(stile::Address::parse(argv[1]).value());
  stile::RegionKey key{std::stoull(argv[2])};
  while (std::getline(std::cin, line)) {
    if (line == "add") std::cout << outcome(node, endpoint.add({key, 0}, 1, stile::Tag{}));
    if (line == "reset") std::cout << outcome(node, endpoint.reset(stile::Tag{}));
    if (line.starts_with("key ")) key = stile::RegionKey{std::stoull(line.substr(4))};
    std::cout << std::endl;
  }
}
