#include "control/inbox/slots_keeper.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <tuple>

#include "control/inbox/slots_layout.hpp"
#include "os/page_faults.hpp"
#include "os/region_label.hpp"
#include "os/uncancellable.hpp"

namespace stile::control {
namespace {

using handoff::Arrival;

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kLabelWords = sizeof(os::RegionLabel) / kWordBytes;

void print(std::string_view text) {
  const os::Uncancellable uncancellable;
  std::fprintf(stderr, "stile: %.*s\n", static_cast<int>(text.size()), text.data());
}

}  // namespace

SlotsKeeper::SlotsKeeper(const SlotsFile& file, const std::vector<Arrival>& inherited,
                         Report report)
    : file_(file),
      report_(report ? std::move(report) : print),
      blocks_(file.slots()),
      arrived_(inherited.size()) {
  static_assert(sizeof(Frame) == sizeof(os::RegionLabel) + sizeof(SlotsFile::Header));
  std::ranges::copy(inherited, blocks_.begin());
  for (std::size_t index = 0; index < frame_.size(); ++index) frame_[index] = frame_word(index);
}

const Arrival& SlotsKeeper::block_at(std::uint64_t ordinal) const {
  return blocks_[ordinal % blocks_.size()];
}

std::uint64_t& SlotsKeeper::frame_word(std::size_t index) const {
  const std::size_t offset =
      index < kLabelWords ? index * kWordBytes
                          : os::RegionLabel::kHeaderBytes + (index - kLabelWords) * kWordBytes;
  return *reinterpret_cast<std::uint64_t*>(&file_.whole()[offset]);
}

std::uint64_t& SlotsKeeper::known(std::size_t offset_in_header) {
  return frame_[kLabelWords + offset_in_header / kWordBytes];
}

bool SlotsKeeper::add(Arrival block) {
  if (!block.checksum)
    block.checksum = file_.checksum(file_.memory().subspan(block.offset, block.size_bytes));
  if (!block.checksum || !file_.can_keep(block)) return false;
  const std::lock_guard lock(mutex_);
  if (is_closed_ || !file_.add(block, arrived_)) return false;
  blocks_[arrived_ % blocks_.size()] = std::move(block);
  known(offsetof(SlotsFile::Header, arrived)) = ++arrived_;
  return true;
}

std::uint64_t SlotsKeeper::number_a_program() {
  const std::lock_guard lock(mutex_);
  known(offsetof(SlotsFile::Header, programs)) = ++programs_;
  file_.note_program(programs_);
  return programs_;
}

void SlotsKeeper::mend_frame() {
  const std::uint64_t* const taken = &known(offsetof(SlotsFile::Header, taken));  // Not ours.
  for (std::size_t index = 0; index < frame_.size(); ++index) {
    const std::atomic_ref word(frame_word(index));
    if (&frame_[index] == taken || word == frame_[index]) continue;
    word = frame_[index];
    has_mended_ = true;
  }
}

bool SlotsKeeper::is_in_order(std::uint64_t ordinal) const {
  const Arrival& block = block_at(ordinal);
  const std::size_t slot = block.offset / file_.block_bytes();
  const SlotsFile::Record& record = file_.records()[slot];
  const std::uint64_t sum = record.block_checksum;
  return file_.slot_of(ordinal) == slot && record.ordinal == ordinal &&
         record.own_checksum == record.sum() &&
         (sum == block.checksum || sum == SlotsFile::Record::kReleased);
}

void SlotsKeeper::mend_record(std::uint64_t ordinal) try {
  bool is_whole = true;
  std::ignore = os::try_access(file_.whole(), [&] { is_whole = is_in_order(ordinal); });
  if (!is_whole && file_.describe(block_at(ordinal), ordinal)) has_mended_ = true;
} catch (const std::bad_alloc&) {
  return;  // Its taker gets an error.
}

// The count is read first. Unless the oldest has been taken, nobody can have moved it on.
std::uint64_t SlotsKeeper::taker_of_oldest() {
  std::atomic<std::uint64_t>& taken = file_.header().taken;
  std::uint64_t count = taken;
  if (settled_ < arrived_ && !is_in_doubt_) {
    SlotsFile::Record& record = file_.records()[block_at(settled_).offset / file_.block_bytes()];
    const std::uint64_t seen = record.state;
    if (is_a_taker(seen, programs_) && record.ordinal == settled_) {
      ++settled_;
      while (count < settled_ && !taken.compare_exchange_weak(count, settled_)) continue;
      return number_of(seen);
    }
    if (seen != state(is_closed_ ? Phase::sealed : Phase::ready, settled_)) {
      is_in_doubt_ = true;
      record.state = state(Phase::empty, 0);  // Which no program can mistake.
    }
  }
  if (count != settled_ && taken.compare_exchange_strong(count, settled_)) has_mended_ = true;
  return 0;
}

std::uint64_t SlotsKeeper::next_taker() {
  const std::lock_guard lock(mutex_);
  std::uint64_t program = 0;
  std::ignore = os::try_access(file_.whole(), [&] {
    mend_frame();
    program = taker_of_oldest();
  });
  if (program != 0) return program;
  if (settled_ < arrived_) mend_record(settled_);
  if (is_in_doubt_ && !is_closed_) std::ignore = close();
  return 0;
}

/// True if any block waits.
bool SlotsKeeper::close() {
  is_closed_ = true;
  for (std::uint64_t ordinal = settled_; ordinal < arrived_; ++ordinal) mend_record(ordinal);
  const bool any_waits = file_.seal();
  known(offsetof(SlotsFile::Header, is_sealed)) = UINT64_MAX;
  return any_waits;
}

void SlotsKeeper::report_damage() {
  const std::string& path = file_.path().native();
  if (std::exchange(has_mended_, false))
    report_(fmt::format("something has damaged the records of {}; they have been put right", path));
  if (!is_in_doubt_ || std::exchange(has_reported_doubt_, true)) return;
  report_(
      fmt::format("{} is damaged, and does not say whether {} has been received; the inbox takes "
                  "no more blocks until it is restarted with --inbox-recovery salvage",
                  path, name_of(block_at(settled_))));
}

// Programs that have it mapped may still receive its blocks, but no other can attach.
void SlotsKeeper::inspect(bool has_programs) try {
  report_damage();
  if (!file_.is_removed()) return;
  if (!std::exchange(has_reported_removal_, true)) {
    report_(fmt::format("{} has been removed; the inbox takes no more blocks until it is restarted",
                        file_.path().native()));
  }
  if (has_programs || std::exchange(has_tried_rescue_, true)) return;
  std::unique_lock lock(mutex_);
  const bool any_waits = close();
  lock.unlock();
  if (any_waits) rescue();
} catch (const std::bad_alloc&) {
  return;
}

void SlotsKeeper::rescue() {
  const Result<std::filesystem::path> copy = file_.save_a_copy();
  is_rescued_ = copy.has_value();
  const std::string what =
      fmt::format("the blocks that waited in {}, which has been removed,", file_.path().native());
  report_(copy ? fmt::format("{} are now in {}", what, copy->native())
               : fmt::format("{} will be lost: {}", what, copy.error().message()));
}

void SlotsKeeper::retire() try {
  const os::Uncancellable uncancellable;
  while (next_taker() != 0) continue;
  std::unique_lock lock(mutex_);
  const bool any_waits = close();
  lock.unlock();
  if (!file_.is_removed()) {
    file_.retire();
  } else if (any_waits && !is_rescued_) {
    rescue();
  }
  report_damage();
} catch (const std::bad_alloc&) {
  print("an inbox's file may have been removed or damaged, and memory is too short to say more");
}

}  // namespace stile::control
