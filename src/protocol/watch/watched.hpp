// An endpoint's Watch::Member, which exists only from when it gets work until it has been idle for
// a while, since most endpoints are idle. The calls are the member's.
#pragma once

#include <memory>

#include "protocol/watch/watch.hpp"

namespace stile::protocol {

class Watched {
 public:
  using Member = Watch::Member;

  /// Before the endpoint takes work. Nothing else here takes memory.
  void prepare() {
    if (member_) return;
    member_ = std::make_unique<Member>();
    member_->turn_to(*watch_, first_, waker_);
  }
  /// Once it has none.
  void trim() { member_.reset(); }

  void turn_to(Watch& watch, unsigned first, Waker waker) {
    watch_ = &watch;
    waker_ = waker;
    first_ = static_cast<std::uint8_t>(first);
    if (member_) member_->turn_to(watch, first, waker);
  }
  [[nodiscard]] bool has_joined() const { return member_ && member_->has_joined(); }
  void leave() {
    if (member_) member_->leave();
  }
  [[nodiscard]] bool take_news() { return member_ && member_->take_news(); }
  [[nodiscard]] bool is_silent() { return member_ && member_->is_silent(); }
  [[nodiscard]] bool must_dial() const { return member_ && member_->must_dial(); }

  // These are for one that has work.
  void stand(const Member::Standing& standing, Instant now) { member_->stand(standing, now); }
  [[nodiscard]] const Member::Standing& standing() const { return member_->standing(); }
  [[nodiscard]] Instant siblings_silent_since() { return member_->siblings_silent_since(); }
  [[nodiscard]] Member::View look(Instant now) { return member_->look(now); }
  void ask(Watch::Lanes lanes, Instant now) { member_->ask(lanes, now); }
  void set_patience(Duration silence) { member_->set_patience(silence); }
  [[nodiscard]] bool take_turn(Duration spacing, Instant now) {
    return member_->take_turn(spacing, now);
  }
  void note_vain_dial(Instant dialled_at, Instant now) { member_->note_vain_dial(dialled_at, now); }
  void note_loss(Instant sent_at, Instant now) { member_->note_loss(sent_at, now); }
  void note_delivery(Instant at) { member_->note_delivery(at); }

  // What an idle one's connections bring is of no use to others.
  void note_dial(LaneId lane, Instant now) {
    if (member_) member_->note_dial(lane, now);
  }
  void note_connected(LaneId lane, bool is_fallback, Duration round_trip, Instant now) {
    if (member_) member_->note_connected(lane, is_fallback, round_trip, now);
  }
  void note_step(Instant asked_at) {
    if (member_) member_->note_step(asked_at);
  }
  void note_proof(LaneId lane, Incarnation process, Instant asked_at) {
    if (member_) member_->note_proof(lane, process, asked_at);
  }
  void note_carried(std::size_t bytes, Instant now) {
    if (member_) member_->note_carried(bytes, now);
  }

 private:
  std::unique_ptr<Member> member_;
  Watch* watch_ = nullptr;
  Waker waker_;
  std::uint8_t first_ = 0;
};

}  // namespace stile::protocol
