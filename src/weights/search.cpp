#include "weights/search.hpp"

#include <algorithm>

#include "weights/tuning.hpp"

namespace stile::weights {
namespace {

constexpr std::size_t kLeastWidth = 4;
constexpr std::size_t kMostWidth = 256;

}  // namespace

// Each member begins at another seed, so that a fleet forms a line behind each.
Search::Search(std::uint64_t random)
    : next_seed_(random % (1U << 20U)), next_member_(random >> 40U) {}

void Search::add_seed(const Address& seed) {
  if (seed_processes_.insert(seed.incarnation).second) seeds_.push_back(seed);
}

std::vector<Search::Candidate> Search::poll(const Stock& stock, bool is_cut_off, Instant now) {
  if (now < next_at_) return {};
  next_at_ = now + (is_cut_off ? kHeartbeat : 3 * kHeartbeat);
  if (round_.empty()) begin_round(stock, is_cut_off);
  std::vector<Candidate> due;
  while (!round_.empty() && due.size() * 2 * kLeastWidth < width_) {
    Candidate& candidate = due.emplace_back(std::move(round_.front()));
    round_.pop_front();
    candidate.as_guest = has_misled(candidate.address, now);
    if (candidate.as_guest) candidate.is_referred = false;
  }
  return due;
}

void Search::begin_round(const Stock& stock, bool is_cut_off) {
  const bool is_first = width_ == 0;
  width_ = is_cut_off ? std::clamp(2 * width_, kLeastWidth, kMostWidth) : kLeastWidth;
  for (const std::uint64_t incarnation : stock.upstream) {
    // The nearest is the source, which is being asked anyway, or has just sent this member away.
    const Address* const member = stock.roster.find(incarnation);
    if (member != nullptr && !(is_first && incarnation == stock.upstream[0]))
      round_.push_back({*member, is_first && is_cut_off});
  }
  for (std::size_t n = 0; n < std::min(width_, seeds_.size()); ++n)
    round_.push_back({seeds_[next_seed_++ % seeds_.size()]});
  const std::vector<Address>& members = stock.roster.members();
  for (std::size_t n = 0; n < std::min(width_, members.size()); ++n) {
    const Address& member = members[next_member_++ % members.size()];
    if (member.incarnation != stock.self) round_.push_back({member});
  }
  std::ranges::stable_sort(round_, {}, [&](const Candidate& candidate) {
    const auto found = failed_.find(candidate.address.incarnation);
    return found == failed_.end() ? 0 : found->second;
  });
}

bool Search::has_misled(const Address& member, Instant now) const {
  const auto found = referred_at_.find(member.incarnation);
  return found != referred_at_.end() && now - found->second >= kReferralWait;
}

std::optional<Search::Candidate> Search::handle_referral(const Address& from, const Address& to,
                                                         Instant now) {
  if (referred_at_.size() < Roster::kMost) referred_at_.try_emplace(from.incarnation, now);
  std::erase_if(followed_at_, [&](const auto& entry) { return now - entry.second >= kHeartbeat; });
  if (!followed_at_.try_emplace(to.incarnation, now).second) return std::nullopt;
  // A walk along the line holds back the round, unless it has led nowhere for long.
  if (!has_misled(from, now)) next_at_ = std::max(next_at_, now + kHeartbeat);
  return Candidate{to, true};
}

void Search::stop() {
  round_.clear();
  width_ = 0;
  next_at_ = {};
}

}  // namespace stile::weights
