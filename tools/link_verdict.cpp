#include "link_verdict.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace stile::tools {
namespace {

/// Like links differ by less than this on a busy machine, and Ethernet's speeds mostly by more.
constexpr double kSlowShare = 0.3;
constexpr double kLossyShare = 0.004;
constexpr std::uint64_t kFewestLost = 5;
/// Options and tunnels take a few dozen bytes of a packet.
constexpr double kShortShare = 0.9;
/// Only loopback has more, and there TCP keeps to half a window.
constexpr unsigned kLargestSegmentBytes = 16 << 10;

double lost_share(const WayFigures& way) {
  return static_cast<double>(way.lost_packets) / static_cast<double>(way.packets);
}

std::string describe_loss(const WayFigures& way) {
  return way.packets == 0 ? "-" : fmt::format("{:.1f}%", 100 * lost_share(way));
}

std::string judge_segments(const LinkFigures& link, std::span<const LinkFigures> siblings) {
  if (link.segment_bytes == 0 || link.segment_bytes > kLargestSegmentBytes) return {};
  if (link.segment_bytes < kShortShare * link.own_segment_bytes) {
    return fmt::format(
        "wrong MTU: packets carry {} bytes, and our card allows {}; the peer or a router has less",
        link.segment_bytes, link.own_segment_bytes);
  }
  unsigned most = 0;
  for (const LinkFigures& other : siblings) most = std::max(most, other.segment_bytes);
  if (link.segment_bytes >= kShortShare * most) return {};
  return fmt::format("wrong MTU: packets carry {} bytes, and another lane's {}", link.segment_bytes,
                     most);
}

}  // namespace

std::string describe_link(const LinkFigures& link) {
  if (link.is_blocked()) return "no rate: large packets do not pass";
  return fmt::format("out {:.1f} MB/s, loss {}; in {:.1f} MB/s, loss {}; {} bytes a packet",
                     link.out.bytes_per_second / 1e6, describe_loss(link.out),
                     link.in.bytes_per_second / 1e6, describe_loss(link.in), link.segment_bytes);
}

std::vector<std::string> find_faults(const LinkFigures& link, std::span<const LinkFigures> siblings,
                                     double least_bytes_per_second) {
  std::vector<std::string> faults;
  for (const auto member : {&LinkFigures::out, &LinkFigures::in}) {
    const WayFigures& way = link.*member;
    const char* const where = member == &LinkFigures::out ? "to the peer" : "from the peer";
    if (way.blocked_bytes > 0) {
      faults.push_back(fmt::format(
          "wrong MTU: {} bytes at once do not pass {}; a switch or card allows less than both ends",
          way.blocked_bytes, where));
    }
    if (link.is_blocked()) continue;
    if (way.lost_packets >= kFewestLost && lost_share(way) >= kLossyShare) {
      faults.push_back(fmt::format("lossy: {} of {} packets {} were lost{}", way.lost_packets,
                                   way.packets, where,
                                   member == &LinkFigures::in ? " or overtaken" : ""));
    }
    double best = 0;
    for (const LinkFigures& other : siblings)
      best = std::max(best, (other.*member).bytes_per_second);
    if (way.bytes_per_second < kSlowShare * best) {
      faults.push_back(fmt::format("slow: {:.0f}% of the best lane's rate {}",
                                   100 * way.bytes_per_second / best, where));
    } else if (way.bytes_per_second < least_bytes_per_second) {
      faults.push_back(
          fmt::format("slow: under {:g} MB/s {}", least_bytes_per_second / 1e6, where));
    }
  }
  if (std::string fault = judge_segments(link, siblings); !fault.empty())
    faults.push_back(std::move(fault));
  return faults;
}

}  // namespace stile::tools
