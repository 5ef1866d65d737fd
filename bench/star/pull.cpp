// Every node reads a block from every other at once, so that all links are full both ways.
#include <stdexcept>

#include "bench/buffer.hpp"
#include "bench/or_throw.hpp"
#include "bench/pattern.hpp"
#include "bench/star/scenarios.hpp"

namespace stile::bench::star {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kName = "blocks";

/// For a node's link to carry a round's payload, and nothing else.
std::chrono::duration<double> needed(const Size& size) {
  const auto bits = static_cast<double>(8 * size.block_bytes * (size.peers - 1));
  return std::chrono::duration<double, std::micro>(bits / size.link.mbit);
}

std::uint64_t seed_of(const RegionHandle& blocks, unsigned round) {
  return derive_seed(static_cast<std::uint64_t>(blocks.key), round);
}

class Reader {
 public:
  // Each node begins with a different peer, so that none has everyone's first request.
  Reader(Member& member, const Size& size) : size_(size) {
    for (NodeId distance = 1; distance < size.peers; ++distance) {
      const Address& peer = member.address_of((member.id() + distance) % size.peers);
      sources_.push_back({Buffer(size.block_bytes),
                          or_throw(member.node().lookup(peer, kName).and_then(RegionHandle::parse)),
                          member.node().connect(peer, completions_)});
    }
  }

  void read(unsigned round, Tally& tally) {
    const auto start = Clock::now();
    for (std::uint64_t at = 0; at < sources_.size(); ++at) {
      auto& [copy, blocks, endpoint] = sources_[at];
      or_throw(endpoint.get(copy.bytes(), blocks.at(round * size_.block_bytes), Tag{at}));
    }
    const auto timeout = std::chrono::ceil<Duration>(10s + 10 * needed(size_));
    for (std::size_t left = sources_.size(); left > 0; --left) {
      const std::optional<Completion> done = completions_.wait(timeout);
      if (!done) throw std::runtime_error("a get has had no outcome");
      if (!done->ok()) throw_failure(sources_[done->tag].endpoint, *done);
      tally.bystander_ns.add((Clock::now() - start).count());
      ++tally.totals.handoffs;
    }
  }

  void check(unsigned round, Tally& tally) const {
    for (const Source& source : sources_) {
      if (!Pattern().matches(source.copy.bytes(), seed_of(source.blocks, round))) {
        ++tally.totals.wrong.blocks;
      }
    }
  }

 private:
  struct Source {
    Buffer copy;
    RegionHandle blocks;
    Endpoint endpoint;
  };

  const Size& size_;
  CompletionQueue completions_;
  std::vector<Source> sources_;
};

void run_node(Member& member, const Size& size) {
  const Buffer blocks(size.rounds * size.block_bytes);
  const Region region = or_throw(member.node().register_region(blocks.bytes()));
  for (unsigned round = 0; round < size.rounds; ++round) {
    Pattern().fill(blocks.bytes().subspan(round * size.block_bytes, size.block_bytes),
                   seed_of(region.handle(), round));
  }
  or_throw(member.node().publish(kName, region.handle().to_string()));
  member.meet();

  Reader reader(member, size);
  for (unsigned round = 0; round < size.rounds; ++round) {
    reader.check(round, member.measure("run", [&](Tally& tally) { reader.read(round, tally); }));
  }
}

}  // namespace

Findings run_pull(const Size& size) {
  if (size.peers < 2) throw std::runtime_error("it takes two nodes or more");
  const Tallies tallies = run_star(replay::on_shaped_links(size.peers, size.settings, {size.link}),
                                   [&](Member& member) { run_node(member, size); });
  const double round_us = in_us(tallies.at("run").totals.elapsed) / size.rounds;
  const double needed_us = needed(size) / 1us;
  return {tallies,
          {{"round_us", round_us},
           {"needed_us", needed_us},
           {"round_to_needed", round_us / needed_us, Target::Bound::at_most, 1.15}}};
}

}  // namespace stile::bench::star
