#include "link_probe.hpp"

#include <algorithm>
#include <thread>
#include <vector>

#include "peer_version.hpp"
#include "tcp_counts.hpp"

namespace stile::tools {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr RemoteAddress kDirectory{.key = RegionKey{1}};
constexpr std::size_t kDirectoryBytes = 16 << 10;
constexpr std::size_t kCallBytes = 4 << 10;
/// Enough for TCP to send a lost packet three times more.
constexpr auto kLongestWait = 2s;

enum class Way : std::uint8_t { out, in };

class Probe {
 public:
  // Given it once, the endpoint would learn the peer's other lanes, and use those too.
  Probe(Node& node, const SocketAddress& to)
      : endpoint_(node.connect({.lanes = {{to}, {to}}}, completions_)), tcp_(to) {}

  /// False if there is no answer in time.
  [[nodiscard]] bool passes(Way way, std::size_t bytes) { return issue(way, bytes) && settles(); }

  /// Each of these must be one packet, since a virtual link lets a train of any size through.
  [[nodiscard]] std::size_t find_blocked_size(Way way) {
    for (const std::size_t bytes : {1'200, 1'600, 3'000, 4'400, 8'000, 8'700, 16'000}) {
      if (!passes(way, bytes)) return bytes;
    }
    return 0;
  }

  /// A flood loses packets in any queue, so this is a trickle. It does not wait for answers, so
  /// that the packets behind a lost one show the gap.
  [[nodiscard]] bool count_losses(LinkFigures& link) {
    const TcpCounts before = tcp_.read();
    TcpCounts last = before;
    bool in_gap = false;
    for (const auto until = Clock::now() + 1500ms; Clock::now() < until;) {
      if (!issue(Way::out, 512) || !collect({})) return false;
      std::this_thread::sleep_for(200us);
      const TcpCounts now = tcp_.read();
      if (now.received_packets == last.received_packets) continue;
      const bool was_in_gap = std::exchange(in_gap, now.early_packets > last.early_packets);
      link.in.lost_packets += in_gap && !was_in_gap ? 1 : 0;
      last = now;
    }
    if (!settles()) return false;
    last = tcp_.read();
    link.out.packets = last.sent_packets - before.sent_packets;
    link.out.lost_packets =
        last.resent_packets - std::min(before.resent_packets, last.resent_packets);
    link.in.packets = last.received_packets - before.received_packets;
    return true;
  }

  /// Over several spans together. Work completes in order, so after a loss the bytes of one span
  /// all complete in the next, and the best span reads high. The first is left out, as it has TCP's
  /// start and a shaper's burst.
  [[nodiscard]] bool measure_rate(Way way, double& bytes_per_second) {
    constexpr std::size_t kStepBytes = 64 << 10;
    constexpr std::size_t kLeastSteps = 4;
    constexpr std::size_t kMostSteps = 512;
    constexpr auto kSpan = 150ms;
    Clock::time_point counted_since;
    std::size_t uncounted = 0;
    for (int span = 0; span < 5; ++span) {
      const auto start = Clock::now();
      const std::size_t done_before = done_;
      if (span == 1) {
        counted_since = start;
        uncounted = done_;
      }
      while (Clock::now() < start + kSpan) {
        // No more than has arrived lately, so that a slow link is soon through with it.
        const std::size_t window = std::clamp(done_ - first_, kLeastSteps, kMostSteps);
        while (issued_ - done_ < window && Clock::now() < start + kSpan) {
          if (!issue(way, kStepBytes)) return false;
        }
        if (!collect(kSpan)) return false;
      }
      first_ = done_before;
    }
    const std::chrono::duration<double> took = Clock::now() - counted_since;
    bytes_per_second = static_cast<double>((done_ - uncounted) * kStepBytes) / took.count();
    const bool settled = settles();
    first_ = done_;
    return settled;
  }

  void start_afresh() { first_ = done_; }
  [[nodiscard]] TcpCounts tcp() { return tcp_.read(); }
  [[nodiscard]] tl::unexpected<Error> failure() const {
    if (const auto error = endpoint_.error()) return tl::unexpected(*error);
    return fail(Errc::peer_failed, "it stood still for 2 s under load");
  }

 private:
  [[nodiscard]] bool issue(Way way, std::size_t bytes) {
    while (bytes > 0) {
      const std::size_t part = std::min(bytes, way == Way::in ? kDirectoryBytes : kCallBytes);
      bytes -= part;
      const OptionalTag tag = bytes == 0 ? OptionalTag(Tag{}) : OptionalTag();
      const Call call{
          .service = kVersionService, .request = {zeros_.data(), part}, .in_order = false};
      for (;;) {
        const Status issued = way == Way::in ? endpoint_.get(next_buffer(part), kDirectory, tag)
                                             : endpoint_.call(call, tag);
        if (issued) break;
        const std::size_t before = done_;
        if (issued.error().code() != Errc::try_again || !collect(kLongestWait) || done_ == before)
          return false;
      }
    }
    ++issued_;
    return true;
  }

  /// There are more of them than are ever outstanding.
  [[nodiscard]] std::span<std::byte> next_buffer(std::size_t bytes) {
    return std::span(buffers_).subspan(gets_++ * kDirectoryBytes % buffers_.size(), bytes);
  }

  /// False if the endpoint has failed.
  [[nodiscard]] bool collect(std::chrono::nanoseconds timeout) {
    for (auto done = completions_.wait(timeout); done; done = completions_.wait({})) {
      if (!done->ok()) return false;
      ++done_;
    }
    return true;
  }

  [[nodiscard]] bool settles() {
    while (done_ < issued_) {
      const std::size_t before = done_;
      if (!collect(kLongestWait) || done_ == before) return false;
    }
    return true;
  }

  std::vector<std::byte> buffers_ = std::vector<std::byte>(4096 * kDirectoryBytes);
  const std::array<std::byte, kCallBytes> zeros_{};
  const CompletionQueue completions_;
  Endpoint endpoint_;
  TcpCounter tcp_;
  std::size_t gets_ = 0;
  std::size_t issued_ = 0;
  std::size_t done_ = 0;
  std::size_t first_ = 0;  // Of those that count as lately.
};

}  // namespace

Result<LinkFigures> probe_link(Node& node, const SocketAddress& to) {
  LinkFigures link;
  for (const Way way : {Way::in, Way::out}) {
    Probe probe(node, to);  // One that is blocked stays so.
    if (!probe.passes(way, 1)) return probe.failure();
    (way == Way::in ? link.in : link.out).blocked_bytes = probe.find_blocked_size(way);
  }
  if (link.is_blocked()) return link;

  Probe probe(node, to);
  if (!probe.passes(Way::in, 1) || !probe.count_losses(link)) return probe.failure();
  probe.start_afresh();
  if (!probe.measure_rate(Way::out, link.out.bytes_per_second) ||
      !probe.measure_rate(Way::in, link.in.bytes_per_second))
    return probe.failure();
  const TcpCounts tcp = probe.tcp();
  link.segment_bytes = tcp.segment_bytes;
  link.own_segment_bytes = tcp.own_segment_bytes;
  return link;
}

}  // namespace stile::tools
