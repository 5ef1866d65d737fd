// What processes write down about one variant of a scenario, and what it adds up to.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "bench/quantiles.hpp"
#include "bench/replay/report.hpp"
#include "bench/socket.hpp"

namespace stile::bench::star {

using Clock = std::chrono::steady_clock;
using Duration = std::chrono::nanoseconds;

[[nodiscard]] inline double in_us(Duration time) {
  return std::chrono::duration<double, std::micro>(time).count();
}
[[nodiscard]] inline double in_s(Duration time) {
  return std::chrono::duration<double>(time).count();
}

struct Tally {
  struct Totals {
    std::uint64_t handoffs = 0;
    std::uint64_t faults = 0;
    replay::Wrong wrong;
    Counters counters;
    Duration cpu{};
    Duration elapsed{};  ///< Only the hub counts it.
  };

  Totals totals;
  // From when a train was due to its sender's last completion.
  Histogram affected_ns;
  Histogram bystander_ns;
  Histogram call_ns;
  /// Samples of the scenario's own figures, by name.
  std::map<std::string, std::vector<double>> notes;

  void note(const std::string& name, double sample) { notes[name].push_back(sample); }
  [[nodiscard]] Quantiles quantiles(const std::string& name) const {
    return notes.contains(name) ? Quantiles::of(notes.at(name)) : Quantiles();
  }
  [[nodiscard]] double sum(const std::string& name) const;
  [[nodiscard]] double least(const std::string& name) const;

  Tally& operator+=(const Tally& other);
  [[nodiscard]] replay::Report report() const;

  void send(const Socket& socket) const;
  void receive_and_add(const Socket& socket);
};

/// By variant.
using Tallies = std::map<std::string, Tally>;

}  // namespace stile::bench::star
