#include "bench/fleet/outages.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <sstream>
#include <stdexcept>

namespace stile::bench::fleet {
namespace {

// How far a silence may lie from the stated times.
constexpr std::int64_t kToleranceMs = 2000;
constexpr double kLeastUnixSeconds = 1e9;

bool skip(std::istream& in, char expected) {
  return in.good() && in.peek() == expected && in.get() == expected;
}

}  // namespace

Outage Outage::parse(std::string_view text, bool is_loss, const Record& any) {
  const auto require = [&](bool condition) {
    if (condition) return;
    throw std::runtime_error(
        fmt::format("\"{}\" is not like \"0-3,7@{}\", with hosts under {} and times of this run",
                    text, is_loss ? "20" : "20:23.5", any.hosts));
  };
  std::istringstream in{std::string(text)};
  const auto read_ms = [&] {
    double seconds = 0;
    require(!(in >> seconds).fail());
    const double start_ms =
        seconds < kLeastUnixSeconds ? 0 : static_cast<double>(any.start_unix_ms);
    require(std::abs(seconds * 1000 - start_ms) < kNeverMs - 1);
    return std::llround(seconds * 1000 - start_ms);
  };

  Outage outage{fmt::format("{} {}", is_loss ? "lost" : "split", text), {}, {}};
  do {
    HostId first = 0;
    in >> first;
    HostId last = first;
    if (skip(in, '-')) in >> last;
    require(!in.fail() && first <= last && last < any.hosts);
    while (first <= last) outage.side.insert(first++);
  } while (skip(in, ','));
  require(skip(in, '@'));
  outage.stated.from_ms = read_ms();
  if (!is_loss) {
    require(skip(in, ':'));
    outage.stated.until_ms = read_ms();
  }
  require(in.eof() && outage.stated.from_ms <= outage.stated.until_ms);
  return outage;
}

Gaps measure(const Outage& outage, std::span<const Record> records) {
  Gaps gaps;
  for (const Record& record : records) {
    std::map<HostId, Interval> best;
    for (const Silence& silence : record.silences) {
      const Interval gap{silence.from_ms, silence.until_ms};
      // A loss is the silence that never ended. So is the end of a host's run, which is no outage.
      const bool fits = outage.is_loss()
                            ? gap.until_ms == kNeverMs && outage.side.contains(silence.host)
                            : gap.until_ms != kNeverMs || !record.is_final;
      if (!fits || !outage.separates(record.host, silence.host)) continue;
      if (gap.overlap_ms(outage.stated) < -kToleranceMs) continue;
      if (outage.is_loss() && std::abs(gap.from_ms - outage.stated.from_ms) > kToleranceMs)
        continue;
      Interval& kept = best.try_emplace(silence.host, gap).first->second;
      if (gap.overlap_ms(outage.stated) > kept.overlap_ms(outage.stated)) kept = gap;
    }
    for (const auto& [host, gap] : best) {
      Interval& both = gaps.try_emplace(std::minmax(record.host, host), gap).first->second;
      both = {std::min(both.from_ms, gap.from_ms), std::max(both.until_ms, gap.until_ms)};
    }
  }
  return gaps;
}

}  // namespace stile::bench::fleet
