#include "weights/seed_poll.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace stile::weights {
namespace {

/// So many questions may be begun in a heartbeat and not be answered, or be repeated in one.
constexpr std::size_t kWidth = 32;

// Tensors with no types match any, so such an offer differs from none by its types.
bool agree(const OfferId& a, const OfferId& b) {
  return a.content == b.content && (a.types == b.types || a.types == 0 || b.types == 0);
}

}  // namespace

SeedPoll::SeedPoll(std::span<const Address> seeds, std::uint64_t version, std::uint64_t random)
    : version_(version), next_(random % seeds.size()) {
  seeds_.reserve(seeds.size());
  for (const Address& address : seeds) seeds_.push_back({address});
}

std::vector<std::size_t> SeedPoll::take_questions(bool is_stuck, Instant now) {
  std::vector<std::size_t> due;
  if (is_settled() && !is_stuck) return due;
  auto young = static_cast<std::size_t>(std::ranges::count_if(
      seeds_, [&](const Seed& seed) { return seed.asked_at > now - kHeartbeat; }));
  for (std::size_t n = 0; n < seeds_.size() && young < kWidth; ++n) {
    const std::size_t index = std::exchange(next_, (next_ + 1) % seeds_.size());
    Seed& seed = seeds_[index];
    if (seed.asked_at || now < seed.due_at || (seed.is_settled && !is_stuck)) continue;
    due.push_back(index);
    seed.asked_at = now;
    seed.due_at = now + kHeartbeat * static_cast<std::int64_t>(1 + seeds_.size() / kWidth);
    seed.was_asked_before_choice = false;
    ++young;
  }
  return due;
}

void SeedPoll::handle_report(std::size_t index, std::uint64_t process, const Report& report,
                             Instant now) {
  Seed& seed = seeds_[index];
  seed.asked_at.reset();
  seed.failure.reset();
  seed.is_of_other_release = false;
  seed.answered_at = now;
  const Holder& answer = seed.answer.emplace(Holder{{seed.address.lanes, process}, report});
  if (!has_version(seed)) {
    if (!seed.was_asked_before_choice) settle(seed);
    return;
  }
  if (!choice_) choose(answer, now);
  const OfferId& chosen = choice_->report.offer;
  // One that has a part of a lost offer is about to begin again too, or to fail.
  const bool is_stranded = is_a_lost_part(report);
  if (report.offer == chosen) holders_.push_back(answer.address);
  if (!seed.is_settled && !is_stranded && !agree(report.offer, chosen)) dissenter_ = answer;
  if (!dissenter_) settle(seed);
}

void SeedPoll::handle_failure(std::size_t index, const Error& error) {
  Seed& seed = seeds_[index];
  seed.asked_at.reset();
  if (error.code() == Errc::try_again || error.code() == Errc::cancelled) return;
  // The next question goes to its successor. If that fails in the same way, there is none.
  const bool may_have_successor = error.code() == Errc::peer_restarted &&
                                  !(seed.failure && seed.failure->code() == Errc::peer_restarted);
  seed.answer.reset();
  seed.failure = error;
  seed.is_of_other_release = false;
  if (!may_have_successor) settle(seed);
}

void SeedPoll::handle_other_release(std::size_t index) {
  handle_failure(index, Error(Errc::invalid_argument));
  seeds_[index].is_of_other_release = true;
}

void SeedPoll::choose(const Holder& holder, Instant now) {
  choice_ = holder;
  chosen_at_ = now;
  holders_.clear();
  unsettled_ = seeds_.size();
  for (Seed& seed : seeds_) {
    seed.is_settled = false;
    seed.was_asked_before_choice = true;
    seed.due_at = {};
  }
}

void SeedPoll::settle(Seed& seed) {
  if (choice_ && !std::exchange(seed.is_settled, true)) --unsettled_;
}

bool SeedPoll::is_choice_reported(std::uint8_t Report::*quality, Instant now) const {
  return std::ranges::any_of(seeds_, [&](const Seed& seed) {
    return has_choice(seed) && seed.answer->report.*quality != 0 && !seed.is_silent(now);
  });
}

SeedPoll::Seed* SeedPoll::find_other_offer(std::uint8_t Report::*quality, Instant now) {
  const auto found = std::ranges::find_if(seeds_, [&](const Seed& seed) {
    if (!has_version(seed) || has_choice(seed)) return false;
    const Report& theirs = seed.answer->report;
    return theirs.*quality != 0 && now - seed.answered_at < kSourceSilence &&
           theirs.layout == choice_->report.layout;
  });
  return found == seeds_.end() ? nullptr : &*found;
}

bool SeedPoll::is_a_lost_part(const Report& report) const {
  return report.is_whole == 0 && std::ranges::find(lost_, report.offer) != lost_.end();
}

bool SeedPoll::choose_again(Instant now) {
  if (is_choice_reported(&Report::is_whole, now)) return false;
  Seed* other = find_other_offer(&Report::is_whole, now);
  if (other == nullptr && lost_.size() < kMostChanges &&
      !is_choice_reported(&Report::is_growing, now))
    other = find_other_offer(&Report::is_growing, now);
  if (other == nullptr) return false;
  lost_.push_back(choice_->report.offer);
  choose(*other->answer, now);
  holders_.push_back(choice_->address);
  settle(*other);
  return true;
}

bool SeedPoll::has_version(const Seed& seed) const {
  return seed.answer && seed.answer->report.offer.content != 0 &&
         seed.answer->report.version == version_;
}

bool SeedPoll::has_choice(const Seed& seed) const {
  return has_version(seed) && seed.answer->report.offer == choice_->report.offer;
}

bool SeedPoll::are_all_of_other_releases() const {
  return std::ranges::all_of(seeds_, &Seed::is_of_other_release);
}

const Address* SeedPoll::find_holder() const {
  const auto found = std::ranges::find_if(seeds_, [&](const Seed& seed) {
    return has_choice(seed) && seed.answered_at - chosen_at_ >= kSourceSilence;
  });
  return found == seeds_.end() ? nullptr : &found->answer->address;
}

std::string SeedPoll::describe(Instant now) const {
  constexpr std::size_t kMost = 3;
  std::string text;
  for (const Seed& seed : std::span(seeds_).first(std::min(seeds_.size(), kMost)))
    text += fmt::format("; seed {} {}", seed.address.to_string(), describe(seed, now));
  if (seeds_.size() > kMost) text += fmt::format("; and there are {} more", seeds_.size() - kMost);
  return text;
}

std::string SeedPoll::describe(const Seed& seed, Instant now) const {
  if (seed.is_of_other_release) return "runs a release of Stile whose weights cannot be checked";
  if (seed.failure) return fmt::format("could not be asked ({})", seed.failure->message());
  if (!seed.answer) return "has not answered";
  if (seed.is_silent(now)) return "has stopped answering";
  const Report& report = seed.answer->report;
  if (report.has_name == 0) return "has no weights of that name";
  if (report.version != version_) return fmt::format("has version {}", report.version);
  if (report.offer.content == 0) return "is waiting for that version too";
  if (choice_ && report.offer != choice_->report.offer) return "has another offer of it";
  return report.is_whole != 0 ? "has all of it" : "has a part of it";
}

}  // namespace stile::weights
