#include "top.hpp"

#include <algorithm>

#include "terminal.hpp"
#include "top_frame.hpp"

namespace stile::tools {
namespace {

using Clock = std::chrono::steady_clock;

/// Rates need two samples, and nobody should wait a whole interval for the first frame.
constexpr std::chrono::milliseconds kFirstInterval{250};

Result<Sample> take_sample(const ControlClient& node) {
  return node.status().and_then(parse_sample);
}

std::vector<std::string> draw(const Result<Sample>& before, const Result<Sample>& now,
                              ScreenSize size) {
  if (!now) return {"waiting for the node", std::string(now.error().message())};
  if (!before) return {"the node is back"};
  // Its totals have begun again from zero.
  if (before->started_at_ns != now->started_at_ns) return {"the node has restarted"};
  return draw_frame(growth(*before, *now), now->at - before->at, size);
}

}  // namespace

Status run_top(const ControlClient& node, const TopOptions& options) {
  Result<Sample> now = take_sample(node);
  if (!now) return tl::unexpected(now.error());
  Result<Sample> before = now;

  Terminal terminal(/*plain=*/options.frames.has_value());
  auto next_at =
      Clock::now() + std::min<std::chrono::microseconds>(options.interval, kFirstInterval);
  for (std::uint64_t frames = 0; frames < options.frames.value_or(UINT64_MAX);) {
    const Terminal::Wakeup wakeup = terminal.wait_until(next_at);
    if (wakeup == Terminal::Wakeup::quit) break;
    if (wakeup == Terminal::Wakeup::time) {
      before = std::exchange(now, take_sample(node));
      next_at = Clock::now() + options.interval;
      ++frames;
    }
    if (frames > 0 && !terminal.show(draw(before, now, terminal.size()))) {
      return fail(Errc::system, "cannot write to standard output");
    }
  }
  return {};
}

}  // namespace stile::tools
