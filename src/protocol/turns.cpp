#include "protocol/turns.hpp"

#include <algorithm>
#include <utility>

#include "protocol/markers.hpp"

namespace stile::protocol {

void Turns::update(Place& place, const Train& train, Instant now) {
  const bool joins = place.unsent_bytes_ == 0;
  if (joins && train.unsent_bytes == 0) return;
  if (joins) line_.push_back(&place);
  measure(now);
  round_bytes_ += train.moved_bytes;

  // After a turn a train goes to the back, so neither a long one nor a liar keeps the front.
  const std::uint64_t served_bytes = place.served_bytes_ + train.moved_bytes;
  // One that is nearly over may finish, or its last bytes would wait for everyone else's turn.
  const std::uint64_t extra_bytes =
      train.unsent_bytes <= tuning_.turn_bytes / 2 ? tuning_.turn_bytes / 2 : 0;
  const bool turn_ends =
      served_bytes >= tuning_.turn_bytes + extra_bytes || train.unsent_bytes == 0;
  STILE_RARE_IF(turn_ends && train.unsent_bytes > 0, "turns: a long train goes to the back");
  place.served_bytes_ = turn_ends ? 0 : static_cast<std::uint32_t>(served_bytes);
  if (turn_ends) place.not_before_ = now;
  place.since_ = std::max(train.since, place.not_before_);
  place.unsent_bytes_ =
      static_cast<std::uint32_t>(std::min(train.unsent_bytes, tuning_.turn_bytes));
  const bool was_held_elsewhere = std::exchange(place.held_elsewhere_, train.held_elsewhere);
  if (joins || was_held_elsewhere || train.moved_bytes > 0) place.moved_at_ = now;

  if (train.unsent_bytes == 0) {
    std::erase(line_, &place);
    place.held_ = false;
  } else if (const Instant until = held_until(place, now); until > now) {
    STILE_RARE("turns: a train is held");
    place.held_ = true;
    deadline_ = std::min(deadline_, until);
  } else if (std::exchange(place.held_, false)) {
    place.moved_at_ = now;
  }
  const bool makes_room = turn_ends || (train.held_elsewhere && !was_held_elsewhere);
  if (makes_room && deadline_ != kNever) deadline_ = now;
}

Turns::Place* Turns::poll_release(Instant now) {
  measure(now);
  Place* first = nullptr;
  for (Place* place : line_) {
    if (place->held_ && (first == nullptr || rank(*place) < rank(*first))) first = place;
  }
  deadline_ = first == nullptr ? kNever : held_until(*first, now);
  if (first == nullptr || deadline_ > now) return nullptr;
  first->held_ = false;
  first->moved_at_ = now;
  return first;
}

// Oldest first would keep a short train waiting for every long one. So a train is ranked as if
// it had come later, by a few times what it will take.
Instant Turns::rank(const Place& place) const {
  const Duration takes = std::min(peak_.time_for(place.unsent_bytes_), kPeerDeadline);
  return place.since_ + takes * kDeferralPerTime;
}

// If a round of our own tasks took longer than a lapse, every train would seem to have stopped.
// None would be held, and the round would stay long. Longer waits are pauses of the whole process.
void Turns::note_thread_wait(Duration wait) {
  thread_wait_ = std::clamp(wait, thread_wait_, 2 * kLapse);
}

bool Turns::is_moving(const Place& place, Instant now) const {
  return !place.held_ && !place.held_elsewhere_ && now < place.moved_at_ + lapse();
}

Instant Turns::held_until(const Place& place, Instant now) const {
  if (line_.size() <= width_) return now;
  const Instant own_rank = rank(place);
  std::size_t ahead = 0;
  std::uint64_t ahead_bytes = 0;
  Instant until = round_began_ + kLapse;
  for (const Place* other : line_) {
    if (other == &place || !is_moving(*other, now) || rank(*other) > own_rank) continue;
    ++ahead;
    ahead_bytes += other->unsent_bytes_;
    until = std::min(until, other->moved_at_ + lapse());
  }
  // Handing a turn on takes round trips, so the next train starts before those ahead run out.
  return ahead < width_ || ahead_bytes < peak_.bytes_in(2 * kLapse) ? now : until;
}

void Turns::measure(Instant now) {
  if (now < round_began_ + kLapse) return;
  const Duration time = now - std::exchange(round_began_, now);
  const Rate rate = Rate::of(std::exchange(round_bytes_, 0), time);
  const bool holding = std::ranges::any_of(line_, &Place::held_);
  peak_ = std::max(rate, holding ? peak_ * 63 / 64 : peak_);
  if (thread_wait_ >= kLongThreadWait) {
    share_threads(rate, holding);
  } else if (time < 2 * kLapse && line_.size() > tuning_.fewest_trains) {
    adapt_width(rate, holding, now);
  } else {
    width_ = usual_width_;
  }
  thread_wait_ = thread_wait_ * 3 / 4 / (time / kLapse);
}

// The threads serve the line in bursts, so one round's rate would make any trial seem to succeed.
// A few trains are enough to keep them busy, unless those deliver less than a block in a lapse.
void Turns::share_threads(Rate rate, bool holding) {
  usual_rate_ = (usual_rate_ * 3 + rate) / 4;
  if (usual_rate_.bytes_in(lapse()) >= tuning_.opening_bytes) {
    usual_width_ = std::max(usual_width_ / 2, tuning_.fewest_trains);
  } else if (holding) {
    usual_width_ *= 2;
  }
  width_ = usual_width_;
}

// Nothing says what the links could carry but trying. So now and then a round is given twice as
// many trains, or half. More stay if they carry clearly more, and fewer if they carry as much.
void Turns::adapt_width(Rate rate, bool holding, Instant now) {
  const std::size_t moving =
      std::ranges::count_if(line_, [&](const Place* place) { return is_moving(*place, now); });
  const std::size_t wider = 2 * std::max(width_, moving);
  if (width_ == usual_width_) {
    const bool collapsed = rate <= peak_ / 2 || rate == Rate(0);
    usual_rate_ = rounds_ == 0 ? rate : (usual_rate_ + rate) / 2;
    const unsigned phase = rounds_++ % kRoundsPerTrial;
    if (holding && collapsed) {
      STILE_RARE("turns: those in front are stuck");
      width_ = usual_width_ = wider;
    } else if (holding && phase == 0) {
      width_ = wider;
    } else if (phase % 4 == 2) {
      width_ = std::max(std::min(width_, line_.size()) / 2, tuning_.fewest_trains);
    }
    return;
  }
  const bool widened = width_ > usual_width_;
  if (widened ? rate > usual_rate_ * 5 / 4 : rate > usual_rate_ * 7 / 8) {
    STILE_RARE_IF(widened, "turns: more trains carry more");
    usual_width_ = width_;
    usual_rate_ = rate;
    if (!widened) width_ = std::max(width_ / 2, tuning_.fewest_trains);
    if (widened && holding) width_ = wider;
  } else {
    width_ = usual_width_;
  }
}

}  // namespace stile::protocol
