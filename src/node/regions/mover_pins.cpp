#include "node/regions/mover_pins.hpp"

#include <algorithm>
#include <utility>

#include "node/regions/region_table.hpp"
#include "protocol/pulls.hpp"

namespace stile::node {

using protocol::RegionView;
using Stage = movers::Mover::Stage;

MoverPins::MoverPins(Recalls& recalls, std::shared_ptr<movers::Mover> mover,
                     std::function<void()> wake)
    : recalls_(recalls), mover_(std::move(mover)), wake_(std::move(wake)) {
  const std::lock_guard lock(recalls_.mutex_);
  recalls_.all_.push_back(*this);
}

MoverPins::~MoverPins() {
  const std::lock_guard lock(recalls_.mutex_);
  recalls_.all_.erase(recalls_.all_.iterator_to(*this));
}

protocol::RegionPin MoverPins::keep(protocol::RegionPin pin) {
  RegionView* const view = pin.get();
  const std::lock_guard lock(mutex_);
  auto entry = std::ranges::find(entries_, view, &Entry::view);
  if (entry == entries_.end()) entry = entries_.insert(entry, {.view = view, .pin = {}});
  if (!entry->pin) {
    entry->region = &registration_of(*view);
    entry->pin = std::move(pin);
  }
  ++entry->stand_ins;
  if (!self_) self_ = shared_from_this();
  return {view, protocol::Unpin{this}};
}

void MoverPins::unpin(RegionView& view, bool /*signalled*/) {
  std::shared_ptr<MoverPins> last_use;  // It outlasts the lock.
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(entries_, &view, &Entry::view);
  if (--entry->stand_ins == 0) entries_.erase(entry);
  if (entries_.empty()) last_use = std::move(self_);
}

void MoverPins::stop_waking() {
  const std::lock_guard lock(mutex_);
  wake_ = nullptr;
}

void MoverPins::recall(const RegionView& view, Instant now, bool may_wake) {
  const std::lock_guard lock(mutex_);
  for (Entry& entry : entries_) {
    if (!entry.pin || (entry.view != &view && entry.region != &view)) continue;
    entry.recalled_at = std::min(entry.recalled_at, now);
    if (now - entry.recalled_at < protocol::kContestedPullTimeout) continue;
    // One that has begun to close by itself has woken its connection, but may need this to finish.
    const bool was_open = mover_->stage() == Stage::open;
    mover_->close();
    if (was_open && may_wake && wake_) wake_();
    const Stage stage = mover_->stage();
    if (stage == Stage::stuck) recalls_.has_given_up_ = true;
    if (stage != Stage::closing) entry.pin.reset();
  }
}

bool MoverPins::may_still_touch(const RegionView& region) const {
  const std::lock_guard lock(mutex_);
  const auto was_given_up = [&](const Entry& each) { return each.region == &region && !each.pin; };
  return mover_->stage() != Stage::closed && std::ranges::any_of(entries_, was_given_up);
}

void Recalls::recall(const RegionView& view) {
  const std::lock_guard lock(mutex_);
  const Instant now = Instant::clock::now();
  for (MoverPins& each : all_) each.recall(view, now, may_wake_);
}

bool Recalls::is_in_doubt(const RegionView& region) const {
  if (!has_given_up_) return false;
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(all_,
                             [&](const MoverPins& each) { return each.may_still_touch(region); });
}

void Recalls::stop_waking() {
  const std::lock_guard lock(mutex_);
  may_wake_ = false;
}

}  // namespace stile::node
