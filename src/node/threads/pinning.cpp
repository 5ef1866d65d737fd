#include "node/threads/pinning.hpp"

#include <algorithm>

namespace stile::node {
namespace {

/// A thread that has a part in a train reaches this load within a few blocks.
constexpr float kTrainLoad = 0.3F;
/// Extra streams count as at work for so long. A thread that has lost its cores rests as long.
constexpr std::chrono::milliseconds kClaimLasts{100};
/// It loses them by waiting there for this much of its time.
constexpr float kContestedShare = 0.15F;
/// A thread that copies so much in one run has a share of a block.
constexpr std::size_t kShareBytes = 192 << 10;
/// It keeps apart for so long after that, which spans its last timer. So it sleeps on its own cores
/// until the next block, however late that is.
constexpr std::chrono::seconds kApartLasts{2};
constexpr std::size_t kGroupCores = 4;

bool is_wide(const Pinning::Work& work, Instant now) {
  return now - work.wide_at < kClaimLasts;
}

}  // namespace

void Pinning::note_copy(std::size_t bytes, Instant now) {
  if (bytes >= kShareBytes) apart_until_ = now + kApartLasts;
}

// A claim is given up if another process turns out to want those cores.
void Pinning::update(const Work& work, Instant now) {
  const bool contested = wait_.share() > kContestedShare;
  if (has_an_idle_core(work, contested, now)) return;
  const std::size_t width = cores_to_claim(work, now);
  if (claim_.width() != width) claim_.release();
  if (claim_.is_held()) {
    if (!contested) return;
    claim_.release();
  } else {
    if (width == 0 || !work.in_bulk || now < may_claim_at_ || (width > 1 && contested)) return;
    if (claim_.take(width)) return width == 1 ? wait_.forget(now) : void();
  }
  may_claim_at_ = now + kClaimLasts;
}

// A thread that is kept waiting there moves on, for as long as there are idle cores.
bool Pinning::has_an_idle_core(const Work& work, bool contested, Instant now) {
  if (work.in_bulk && work.load >= kTrainLoad) busy_until_ = now + kTrainLasts;
  if (now >= busy_until_) return false;
  const std::optional<os::Cores> idle = spare_.look(now);
  // Lone blocks, however frequent, are slower on single cores than on groups.
  if (now - work.train_at >= kTrainLasts && !is_wide(work, now)) return false;
  if (claim_.is_exclusive() && (!contested || !idle)) return true;
  if (!idle || now < may_move_at_ || cores_ < 2 * std::size_t{homes_}) return false;

  // Adjacent cores are often halves of one. It also leaves half of them to other programs.
  if (claim_.take_exclusive(*idle & os::Cores::even(), spare_.root()) ||
      (is_wide(work, now) && claim_.take_exclusive(*idle, spare_.root()))) {
    wait_.forget(now);
    return true;
  }
  may_move_at_ = now + SpareCores::kLookEvery;
  return false;
}

// Groups have several cores, so that the kernel can still step aside for others.
std::size_t Pinning::cores_to_claim(const Work& work, Instant now) const {
  if (is_wide(work, now)) return 1;
  if (now >= apart_until_ || homes_ < 2) return 0;
  const std::size_t width = std::min(cores_ / homes_, kGroupCores);
  return width > 1 ? width : 0;
}

}  // namespace stile::node
