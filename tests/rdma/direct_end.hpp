// One end of a connection on a direct lane, without a node.
#pragma once

#include <string>
#include <vector>

#include "movers/verbs/direct.hpp"
#include "support/checks.hpp"

namespace stile::movers::verbs {

struct DirectEnd final : Owner {
  explicit DirectEnd(const std::string& host, std::size_t most_pairs = 8)
      : local(test::must(SocketAddress::parse(host + ":0"))),
        rail(test::must(Rail::start({}, {most_pairs, [this] { return local; }}))) {
    test::must(rail->try_out(local));
  }
  DirectEnd(const DirectEnd&) = delete;
  DirectEnd& operator=(const DirectEnd&) = delete;
  ~DirectEnd() { rail->detach(); }

  std::span<std::byte, kScratchBytes> scratch() override { std::abort(); }

  [[nodiscard]] std::unique_ptr<Mover> make(Role role) {
    return kind.make({.role = role, .owner = *this, .wake = [] {}});
  }
  void expose(const Memory& memory) { exposures.push_back(test::must(kind.expose(memory))); }

  const SocketAddress local;
  const std::shared_ptr<Rail> rail;
  const Direct kind{{rail}};
  std::vector<std::shared_ptr<void>> exposures;
};

}  // namespace stile::movers::verbs
