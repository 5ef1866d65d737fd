#include "control/inbox/slots_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <tuple>

#include "control/inbox/slots_layout.hpp"
#include "lanes/record.hpp"
#include "os/file.hpp"
#include "os/page_faults.hpp"
#include "os/uncancellable.hpp"

namespace stile::control {
namespace {

using handoff::Arrival;
using os::File;

/// A program checks a block's bytes only if it has waited so long. No check covers the time after
/// it, so one that costs a pass over every block would only move that time by a moment.
constexpr std::int64_t kUncheckedWaitNs = 100'000'000;

std::int64_t wall_clock_ns() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

tl::unexpected<Error> damaged(const std::filesystem::path& path, std::string_view how) {
  return fail(Errc::invalid_argument, fmt::format("{} is damaged: {}", path.native(), how));
}

}  // namespace

std::uint64_t SlotsFile::Record::sum() const {
  const Bytes all = std::as_bytes(std::span(this, 1));
  return lanes::checksum(all.first(offsetof(Record, own_checksum)).subspan(offsetof(Record, id)));
}

std::uint64_t SlotsFile::inode_at(const std::filesystem::path& path) {
  struct stat file {};
  return ::lstat(path.c_str(), &file) == 0 ? file.st_ino : 0;
}

bool SlotsFile::has_magic(const SharedRegion& region) {
  return region.memory().size() >= Header::kBytes &&
         std::memcmp(region.memory().data(), Header::kMagic.data(), Header::kMagic.size()) == 0;
}

SlotsFile::SlotsFile(SharedRegion region, std::filesystem::path path, std::size_t slots,
                     std::size_t block_bytes)
    : region_(std::move(region)),
      path_(std::move(path)),
      slots_(slots),
      block_bytes_(block_bytes) {}

std::size_t SlotsFile::slots_offset(std::size_t slots) {
  static_assert(sizeof(Header) == 120 && sizeof(Record) == 1056);
  constexpr std::size_t kPageBytes = Header::kBytes;
  return kPageBytes + (slots * sizeof(Record) + kPageBytes - 1) / kPageBytes * kPageBytes;
}

SlotsFile::Header& SlotsFile::header() const {
  return *reinterpret_cast<Header*>(region_.memory().data());
}

std::span<SlotsFile::Record> SlotsFile::records() const {
  return {reinterpret_cast<Record*>(&region_.memory()[Header::kBytes]), slots_};
}

std::span<std::byte> SlotsFile::memory() const {
  return region_.memory().subspan(slots_offset(slots_));
}

Result<SlotsFile> SlotsFile::open(const std::filesystem::path& path) {
  return SharedRegion::open(path).and_then(
      [&](SharedRegion&& region) { return check(std::move(region), path); });
}

Result<SlotsFile> SlotsFile::check(SharedRegion region, const std::filesystem::path& path) {
  const auto* header = reinterpret_cast<const Header*>(region.memory().data());
  if (!has_magic(region) || header->version != Header::kVersion) {
    return fail(Errc::invalid_argument,
                fmt::format("{} is from another version of Stile", path.native()));
  }
  const InboxOptions sizes{header->slots, header->block_bytes};
  if (!sizes.validate() ||
      region.memory().size() != slots_offset(sizes.slots) + sizes.slots * sizes.block_bytes) {
    return damaged(path, "its length does not fit its header");
  }
  return SlotsFile(std::move(region), path, sizes.slots, sizes.block_bytes);
}

Result<std::vector<Arrival>> SlotsFile::inherited() const {
  std::vector<Arrival> blocks;
  while (blocks.size() < std::min<std::uint64_t>(header().arrived, slots_)) {
    Result<Arrival> block = label(blocks.size(), blocks.size());
    if (!block) return tl::unexpected(block.error());
    blocks.push_back(std::move(*block));
  }
  return blocks;
}

std::optional<std::uint64_t> SlotsFile::checksum(Bytes block) const noexcept {
  std::uint64_t sum = 0;
  if (!os::try_access(region_.memory(), [&] { sum = lanes::checksum(block); })) return std::nullopt;
  return sum;
}

bool SlotsFile::add(const Arrival& arrival) const {
  const std::string sender = arrival.sender->to_string();
  const std::size_t slot = arrival.offset / block_bytes_;
  const std::optional<std::uint64_t> sum =
      arrival.checksum ? arrival.checksum
                       : checksum(memory().subspan(arrival.offset, arrival.size_bytes));
  if (!sum || sender.size() >= sizeof(Record::sender)) return false;
  return os::try_access(region_.memory(), [&] {
    const std::uint64_t ordinal = header().arrived;
    Record& record = records()[slot];
    record.id = arrival.id;
    record.size_bytes = arrival.size_bytes;
    record.sender[sender.copy(record.sender.data(), sender.size())] = '\0';
    record.ordinal = ordinal;
    record.arrived_at_ns = wall_clock_ns();
    record.block_checksum = *sum;
    record.own_checksum = record.sum();
    records()[ordinal % slots_].queued_slot = slot;
    record.state = state(Phase::ready, ordinal);
    header().arrived = ordinal + 1;
  });
}

void SlotsFile::note_program(std::uint64_t program) const {
  std::ignore = os::try_access(region_.memory(), [&] { header().programs = program; });
}

std::uint64_t SlotsFile::arrived() const {
  std::uint64_t count = 0;
  std::ignore = os::try_access(region_.memory(), [&] { count = header().arrived; });
  return count;
}

bool SlotsFile::check_late(std::uint64_t ordinal) const {
  bool is_checked = false;
  std::ignore = os::try_access(region_.memory(), [&] {
    const std::size_t slot = slot_of(ordinal);
    Record& record = records()[slot];
    const auto waits = [&] { return record.state == state(Phase::ready, ordinal); };
    if (!waits() || record.block_checksum != kPutOff || record.size_bytes > block_bytes_) return;
    const std::uint64_t sum =
        lanes::checksum(memory().subspan(slot * block_bytes_, record.size_bytes));
    is_checked = waits();  // Or else its taker may have written to it.
    if (is_checked) record.block_checksum = sum;
  });
  return is_checked;
}

bool SlotsFile::has_checks() const {
  return header().has_checks != 0;
}

std::size_t SlotsFile::slot_of(std::uint64_t ordinal) const {
  return records()[ordinal % slots_].queued_slot % slots_;
}

Result<Arrival> SlotsFile::label(std::size_t slot, std::uint64_t ordinal) const {
  const Record& record = records()[slot];
  const std::size_t size_bytes = record.size_bytes;
  const char* text = record.sender.data();
  auto sender = Address::parse(std::string(text, ::strnlen(text, record.sender.size())));
  const bool is_checked = has_checks() || record.own_checksum != 0;
  if (!sender || size_bytes > block_bytes_ ||
      (is_checked && (record.ordinal != ordinal || record.own_checksum != record.sum()))) {
    return damaged(path_, "a block's record has changed, and that block is lost");
  }
  const std::uint64_t sum = is_checked ? record.block_checksum.load() : kPutOff;
  return Arrival{.id = record.id,
                 .sender = std::make_shared<const Address>(std::move(*sender)),
                 .offset = slot * block_bytes_,
                 .size_bytes = size_bytes,
                 .checksum = sum != kPutOff ? std::optional(sum) : std::nullopt};
}

Status SlotsFile::verify(const Arrival& block) const {
  if (!block.checksum) return {};
  if (checksum(memory().subspan(block.offset, block.size_bytes)) == block.checksum) return {};
  return damaged(path_, fmt::format("the bytes of block {} from {} have changed", block.id,
                                    block.sender->to_string()));
}

bool SlotsFile::names_a_taker(std::uint64_t word) const {
  return phase_of(word) == Phase::taken && number_of(word) >= 1 &&
         number_of(word) <= header().programs;
}

// Without checks a cleared or reused slot says nothing, and only a wiped record is known for one.
bool SlotsFile::was_taken(std::uint64_t ordinal) const {
  const Record& record = records()[slot_of(ordinal)];
  const std::uint64_t seen = record.state;
  if (!has_checks()) return record.sender[0] != '\0' && seen != state(Phase::sealed, ordinal);
  return names_a_taker(seen) && record.ordinal == ordinal;
}

Result<Arrival> SlotsFile::take(std::uint64_t program,
                                std::optional<std::size_t>& damaged_offset) const {
  for (std::uint64_t next = header().taken; next < header().arrived; next = header().taken) {
    const std::size_t slot = slot_of(next);
    Record& record = records()[slot];
    // First, since it needs memory. No ordinal comes twice, so the swap proves that it was whole.
    Result<Arrival> block = label(slot, next);
    std::uint64_t seen = state(Phase::ready, next);
    const bool is_ours = record.state.compare_exchange_strong(seen, state(Phase::taken, program));
    if (phase_of(seen) == Phase::sealed) break;
    if (!is_ours && has_checks() && !was_taken(next) && header().taken == next) {
      return damaged(path_, "the next block has no record; restart its agent");
    }
    header().taken.compare_exchange_strong(next, next + 1);  // Its taker may have died since.
    if (!is_ours) continue;
    if (block && std::abs(wall_clock_ns() - record.arrived_at_ns) >= kUncheckedWaitNs) {
      if (const Status intact = verify(*block); !intact) block = tl::unexpected(intact.error());
    }
    if (!block && has_checks()) damaged_offset = slot * block_bytes_;
    return block;
  }
  return fail(Errc::try_again);
}

std::uint64_t SlotsFile::taker_of(std::uint64_t ordinal) const {
  std::uint64_t program = 0;
  std::ignore = os::try_access(region_.memory(), [&] {
    if (ordinal >= header().arrived) return;
    const std::uint64_t seen = records()[slot_of(ordinal)].state;
    if (!names_a_taker(seen)) return;
    program = number_of(seen);
    header().taken.compare_exchange_strong(ordinal, ordinal + 1);
  });
  return program;
}

void SlotsFile::clear(std::size_t slot) const {
  std::ignore =
      os::try_access(region_.memory(), [&] { records()[slot].state = state(Phase::empty, 0); });
}

bool SlotsFile::seal() const {
  bool any_waits = false;
  const bool is_whole = os::try_access(region_.memory(), [&] {
    for (Record& record : records()) {
      if (std::uint64_t seen = record.state; phase_of(seen) == Phase::ready) {
        record.state.compare_exchange_strong(seen, state(Phase::sealed, number_of(seen)));
      }
      any_waits |= phase_of(record.state) == Phase::sealed;
    }
    // A taker may have died before it had counted its block.
    if (std::uint64_t taken = header().taken;
        header().is_sealed == 0 && taken < header().arrived && was_taken(taken)) {
      header().taken.compare_exchange_strong(taken, taken + 1);
    }
    header().is_sealed = UINT64_MAX;
    any_waits |= header().taken != header().arrived;
  });
  return any_waits || !is_whole;
}

void SlotsFile::retire() const {
  const os::Uncancellable uncancellable;
  const bool any_waits = seal();
  if (inode_at(path_) != inode_) return;
  if (!any_waits) {
    ::unlink(path_.c_str());
    return;
  }
  const File file(::open(path_.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (!file || ::fsync(file.get()) != 0) return;
  if (os::try_access(region_.memory(), [&] { header().boot = {}; })) ::fsync(file.get());
}

}  // namespace stile::control
