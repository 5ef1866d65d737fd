#include "handoff/inbox/release_tracker.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <new>

namespace stile::handoff {
namespace {

using namespace std::chrono_literals;

/// Unasked, there is one sweep for each 64 MiB, or each 256 blocks if those are shorter.
constexpr std::uint64_t kWeightOfASweep = 64 << 20;
constexpr std::uint64_t kLeastWeight = kWeightOfASweep / 256;
constexpr Duration kShortestBetweenQuestions = 100us;
constexpr std::size_t kMostInAMessage = 8;

bool has_bit(const ReleaseAnswer::Bits& bits, std::uint64_t bit) {
  return (bits[bit / 64] >> bit % 64 & 1U) != 0;
}

std::string_view meaning(Errc why) {
  switch (why) {
    case Errc::closed:
      return "the inbox was closed with a block in it, or the program that had one has ended";
    case Errc::not_found:
      return "the peer has no inbox, or runs a release that does not tell of releases";
    case Errc::peer_restarted:
      return "its process has been replaced, or has forgotten us";
    case Errc::cancelled:
      return "the outbox or its node has been closed";
    default:
      return describe(why);
  }
}

}  // namespace

void ReleaseTracker::add(UnreleasedBlock block, std::size_t size_bytes,
                         ReleaseQuestion name) noexcept try {
  const std::uint64_t weight = std::max<std::uint64_t>(size_bytes, kLeastWeight);
  held_.emplace_hint(held_.end(), block.number, Held{block.id, name, weight});
  weight_ += weight;
  news_at_ = kNever;
  if (swept_to_ || weight_ < 2 * weight_after_sweep_ + kWeightOfASweep) return;
  swept_to_ = 0;
  sweep_end_ = block.number + 1;
} catch (const std::bad_alloc&) {
  unnamed_below_ = std::max(unnamed_below_, block.number + 1);
}

void ReleaseTracker::lose(UnreleasedBlock block, Errc why) noexcept try {
  lost_.push_back({block, why});
  if (lost_.size() <= kMostNamed) return;
  unnamed_below_ = std::max(unnamed_below_, lost_.front().block.number + 1);
  lost_.pop_front();
} catch (const std::bad_alloc&) {
  unnamed_below_ = std::max(unnamed_below_, block.number + 1);
}

ReleaseTracker::HeldBlocks::iterator ReleaseTracker::settle(HeldBlocks::iterator held,
                                                            Errc outcome) noexcept {
  if (outcome != Errc::ok) lose({held->first, held->second.id}, outcome);
  weight_ -= held->second.weight;
  news_at_ = kNever;
  return held_.erase(held);
}

void ReleaseTracker::lose_all(Errc why) noexcept {
  while (!held_.empty()) settle(held_.begin(), why);
  end_sweep();
}

void ReleaseTracker::end_sweep() noexcept {
  swept_to_.reset();
  is_awaited_ = false;
  weight_after_sweep_ = weight_;
}

std::optional<ReleaseQuestion> ReleaseTracker::question() const {
  if (!swept_to_) return std::nullopt;
  return held_.lower_bound(*swept_to_)->second.name;
}

// Completions come in order, so every held block had arrived when the question was handled.
void ReleaseTracker::handle_answer(const ReleaseQuestion& asked, const CallResult& result,
                                   Instant now) noexcept {
  if (!swept_to_ || question() != asked) return;
  const std::optional<ReleaseAnswer> answer = result.as<ReleaseAnswer>();
  auto at = held_.lower_bound(*swept_to_);
  while (at != held_.end() && at->second.name.stream == asked.stream) {
    const std::uint64_t serial = at->second.name.from;
    if (result.status != Errc::ok || !answer || answer->first < asked.from) {
      at = settle(at, result.status == Errc::not_found ? Errc::not_found : Errc::peer_restarted);
    } else if (serial < answer->first) {
      at = settle(at, Errc::ok);
    } else if (const std::uint64_t bit = serial - answer->first; bit >= ReleaseAnswer::kBlocks) {
      break;
    } else if (has_bit(answer->held, bit)) {
      ++at;
    } else {
      at = settle(at, has_bit(answer->lost, bit) ? Errc::closed : Errc::ok);
    }
  }
  news_at_ = std::min(news_at_, now);
  next_sweep_at_ = now + std::clamp<Duration>((now - news_at_) / 4, kShortestBetweenQuestions,
                                              kLongestBetweenQuestions);
  if (at == held_.end() || at->first >= sweep_end_) return end_sweep();
  swept_to_ = at->first;
}

Instant ReleaseTracker::await(Instant now) {
  if (held_.empty()) return kNever;
  if (!swept_to_) {
    if (now < next_sweep_at_) return next_sweep_at_;
    swept_to_ = 0;
    sweep_end_ = held_.rbegin()->first + 1;
  }
  is_awaited_ = true;
  return kNever;
}

bool ReleaseTracker::holds_any_below(std::uint64_t number) const {
  return !held_.empty() && held_.begin()->first < number;
}

void ReleaseTracker::list(std::uint64_t from, std::uint64_t to,
                          std::vector<UnreleasedBlock>& blocks) const {
  for (auto at = held_.lower_bound(from); at != held_.end() && at->first < to; ++at)
    blocks.push_back({at->first, at->second.id});
  for (const Lost& each : lost_) {
    if (each.block.number >= from && each.block.number < to) blocks.push_back(each.block);
  }
}

Status ReleaseTracker::report(const UntilReleased& flush, std::string_view peer) {
  const std::vector<UnreleasedBlock>& blocks = flush.unreleased;
  const bool has_unnamed = flush.from < std::min(unnamed_below_, *flush.to);
  Status outcome;
  if (!blocks.empty() || has_unnamed) {
    const auto oldest = std::ranges::find_if(lost_, [&](const Lost& each) {
      return !blocks.empty() && each.block.number == blocks.front().number;
    });
    const Errc why = oldest != lost_.end() ? oldest->why : Errc::origin_failed;
    std::string ids;
    for (std::size_t at = 0; at < std::min(blocks.size(), kMostInAMessage); ++at)
      ids += fmt::format("{}{}", at > 0 ? ", " : "", blocks[at].id);
    outcome =
        fail(why, fmt::format("peer {}: {}{} blocks are not known to have been released "
                              "(ids {}{}): {}",
                              peer, has_unnamed ? "more than the listed " : "", blocks.size(), ids,
                              blocks.size() > kMostInAMessage ? ", ..." : "", meaning(why)));
  }
  if (flush.from <= unreported_) unreported_ = std::max(unreported_, *flush.to);
  return outcome;
}

}  // namespace stile::handoff
