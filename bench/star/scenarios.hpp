// The three failures that appear only at scale, and lanes and links that are slow.
// docs/internals/benchmarks.md describes them.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/pattern.hpp"
#include "bench/star/star.hpp"

namespace stile::bench::star {

/// A handoff of a large block has this many puts.
inline constexpr std::size_t kPieces = 32;

/// What `lanes` tries on one lane, each in a run of its own.
struct Impairments {
  std::vector<double> mbit{};
  std::vector<double> loss_percent{};
  std::vector<unsigned> delay_ms{};    ///< Added to its round trip.
  std::vector<double> unequal_mbit{};  ///< One run, with a rate for each fabric lane.

  friend bool operator==(const Impairments&, const Impairments&) = default;
};

/// Each scenario has its own defaults, and says what a peer and a round are.
struct Size {
  NodeId peers = 1;
  unsigned rounds = 1;
  double seconds = 0;            ///< Of a round.
  std::uint64_t operations = 0;  ///< Outstanding.
  std::size_t block_bytes = 0;
  std::uint64_t seed = 1;
  bool own_cores = false;
  unsigned pause_ms = 0;
  Config settings{};
  Impairments impairments{};
  std::size_t puts = kPieces;
  Check check = Check::full;
  Link link{};
  bool loopback = false;
  bool cold = false;  ///< Each train has a new endpoint.
};

/// A figure, and what it should be. A miss is reported, and is no failure.
struct Target {
  enum class Bound : std::uint8_t { none, at_most, at_least };

  std::string name;
  double value = 0;
  Bound kind = Bound::none;
  double bound = 0;

  [[nodiscard]] bool met() const {
    return kind == Bound::at_most ? value <= bound : value >= bound;
  }
};

struct Findings {
  Tallies tallies;
  std::vector<Target> targets;
};

[[nodiscard]] Findings run_stall(const Size& size);
[[nodiscard]] Findings run_kill(const Size& size);
[[nodiscard]] Findings run_storm(const Size& size);
[[nodiscard]] Findings run_lanes(const Size& size);
[[nodiscard]] Findings run_pull(const Size& size);
[[nodiscard]] Findings run_neighbour(const Size& size);
[[nodiscard]] Findings run_cut(const Size& size);
[[nodiscard]] Findings run_card(const Size& size);

}  // namespace stile::bench::star
