// The closed loop, and the receiver that checks it.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "bench/pair/driver.hpp"
#include "bench/pair/workload.hpp"
#include "bench/quantiles.hpp"

namespace stile::bench::pair {

/// From the first operation's issue to the last one's completion.
struct Phase {
  std::uint64_t operations = 0;
  Seconds elapsed{};
  Seconds sender_cpu{};
  Seconds receiver_cpu{};
  Quantiles latency_us;
};

struct Outcome {
  Phase measured;
  Phase first;       ///< The very first operation alone.
  Phase after_idle;  ///< One more, with Workload::cold.

  // Over the whole run, warm-up included.
  std::uint64_t wrong_blocks = 0;
  std::uint64_t wrong_fetches = 0;  ///< Values that came twice, or before their time.
  std::uint64_t wrong_counts = 0;   ///< How far the counter ended from the number of adds.

  unsigned threads = 0;
  std::map<std::string, std::uint64_t> totals;

  [[nodiscard]] std::uint64_t wrong() const { return wrong_blocks + wrong_fetches + wrong_counts; }
};

/// This process sends, and a child receives. Forks, so call it before starting any thread.
[[nodiscard]] Outcome run(const Workload& workload, const Driver& driver);

}  // namespace stile::bench::pair
