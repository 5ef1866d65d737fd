#include "control/inbox/slots_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <tuple>

#include "control/inbox/slots_layout.hpp"
#include "lanes/cold_checksum.hpp"
#include "lanes/record.hpp"
#include "os/file.hpp"
#include "os/page_faults.hpp"
#include "os/region_label.hpp"
#include "os/uncancellable.hpp"

namespace stile::control {
namespace {

using handoff::Arrival;
using os::File;

std::int64_t wall_clock_ns() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

tl::unexpected<Error> damaged(const std::filesystem::path& path, std::string_view how) {
  return fail(Errc::invalid_argument, fmt::format("{} is damaged: {}", path.native(), how));
}

}  // namespace

std::string name_of(const Arrival& block) {
  return fmt::format("block {} from {}", block.id, block.sender->to_string());
}

std::uint64_t SlotsFile::Record::sum() const {
  const Bytes all = std::as_bytes(std::span(this, 1));
  return lanes::checksum(all.first(offsetof(Record, own_checksum)).subspan(offsetof(Record, id)));
}

std::uint64_t SlotsFile::inode_at(const std::filesystem::path& path) {
  struct stat file {};
  return ::lstat(path.c_str(), &file) == 0 ? file.st_ino : 0;
}

SlotsFile::SlotsFile(SharedRegion region, std::filesystem::path path, std::size_t slots,
                     std::size_t block_bytes)
    : region_(std::move(region)),
      path_(std::move(path)),
      slots_(slots),
      block_bytes_(block_bytes),
      has_checks_(header().has_checks != 0) {}

std::size_t SlotsFile::region_bytes(std::size_t slots, std::size_t block_bytes) {
  static_assert(sizeof(Header) == 128 && sizeof(Record) == 1056);
  constexpr std::size_t kPageBytes = Header::kBytes;
  const std::size_t record_pages = (slots * sizeof(Record) + kPageBytes - 1) / kPageBytes;
  return (1 + record_pages) * kPageBytes + slots * block_bytes;
}

std::span<std::byte> SlotsFile::whole() const {
  constexpr std::size_t kLabelBytes = os::RegionLabel::kHeaderBytes;
  return {region_.memory().data() - kLabelBytes, kLabelBytes + region_.memory().size()};
}

SlotsFile::Header& SlotsFile::header() const {
  return *reinterpret_cast<Header*>(region_.memory().data());
}

std::span<SlotsFile::Record> SlotsFile::records() const {
  return {reinterpret_cast<Record*>(&region_.memory()[Header::kBytes]), slots_};
}

std::span<std::byte> SlotsFile::memory() const {
  return region_.memory().last(slots_ * block_bytes_);
}

Result<SlotsFile> SlotsFile::open(const std::filesystem::path& path) {
  os::catch_page_faults();  // An attached program may have no region, or no node.
  auto file = SharedRegion::open(path).and_then(
      [&](SharedRegion&& region) { return check(std::move(region), path); });
  if (!file || file->has_checks_) return file;
  return fail(
      Errc::invalid_argument,
      fmt::format("{} has no checksums, so its agent is of 0.3; upgrade that", path.native()));
}

Result<SlotsFile> SlotsFile::check(SharedRegion region, const std::filesystem::path& path) {
  const auto* header = reinterpret_cast<const Header*>(region.memory().data());
  if (region.memory().size() < Header::kBytes || header->magic != Header::kMagic ||
      header->version == 0)
    return damaged(path, "it has no header");
  if (header->version != Header::kVersion) {
    return fail(Errc::invalid_argument,
                fmt::format("{} is from another version of Stile", path.native()));
  }
  const InboxOptions sizes{header->slots, header->block_bytes};
  if (!sizes.validate() || region.memory().size() != region_bytes(sizes.slots, sizes.block_bytes)) {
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
  return lanes::cold_checksum(block);
}

bool SlotsFile::describe(const Arrival& arrival, std::uint64_t ordinal) const {
  const std::string sender = arrival.sender->to_string();
  const std::size_t slot = arrival.offset / block_bytes_;
  const std::optional<std::uint64_t> sum =
      arrival.checksum ? arrival.checksum
                       : checksum(memory().subspan(arrival.offset, arrival.size_bytes));
  if (!sum || sender.size() >= sizeof(Record::sender)) return false;
  return os::try_access(region_.memory(), [&] {
    Record& record = records()[slot];
    record.id = arrival.id;
    record.size_bytes = arrival.size_bytes;
    record.sender[sender.copy(record.sender.data(), sender.size())] = '\0';
    record.ordinal = ordinal;
    record.arrived_at_ns = wall_clock_ns();
    record.block_checksum = *sum;
    record.own_checksum = record.sum();
    records()[ordinal % slots_].queued_slot = slot;
  });
}

bool SlotsFile::add(const Arrival& arrival, std::uint64_t ordinal) const {
  return describe(arrival, ordinal) && os::try_access(region_.memory(), [&] {
           records()[arrival.offset / block_bytes_].state = state(Phase::ready, ordinal);
           header().arrived = ordinal + 1;
         });
}

void SlotsFile::note_program(std::uint64_t program) const {
  std::ignore = os::try_access(region_.memory(), [&] { header().programs = program; });
}

std::size_t SlotsFile::slot_of(std::uint64_t ordinal) const {
  return records()[ordinal % slots_].queued_slot % slots_;
}

Result<Arrival> SlotsFile::label(std::size_t slot, std::uint64_t ordinal) const {
  const Record& record = records()[slot];
  const std::size_t size_bytes = record.size_bytes;
  const char* text = record.sender.data();
  auto sender = Address::parse(std::string(text, ::strnlen(text, record.sender.size())));
  const bool is_checked = has_checks_ || record.own_checksum != 0;
  if (!sender || size_bytes > block_bytes_ ||
      (is_checked && (record.ordinal != ordinal || record.own_checksum != record.sum()))) {
    return damaged(path_, "a block's record has changed, and that block is lost");
  }
  const std::uint64_t sum = is_checked ? record.block_checksum.load() : Record::kPutOff;
  return Arrival{.id = record.id,
                 .sender = std::make_shared<const Address>(std::move(*sender)),
                 .offset = slot * block_bytes_,
                 .size_bytes = size_bytes,
                 .checksum = sum != Record::kPutOff ? std::optional(sum) : std::nullopt};
}

Status SlotsFile::verify(const Arrival& block) const {
  if (!block.checksum) return {};
  if (checksum(memory().subspan(block.offset, block.size_bytes)) == block.checksum) return {};
  return damaged(path_, fmt::format("the bytes of {} have changed", name_of(block)));
}

// Without checks a cleared or reused slot says nothing, and only a wiped record is known for one.
bool SlotsFile::was_taken(std::uint64_t ordinal) const {
  const Record& record = records()[slot_of(ordinal)];
  const std::uint64_t seen = record.state;
  if (!has_checks_) return record.sender[0] != '\0' && seen != state(Phase::sealed, ordinal);
  return is_a_taker(seen, header().most_programs()) && record.ordinal == ordinal;
}

Result<Arrival> SlotsFile::take(std::uint64_t program,
                                std::optional<std::size_t>& damaged_offset) const {
  for (std::uint64_t next = header().taken; next < header().arrived; next = header().taken) {
    if (next > 0 && records()[slot_of(next - 1)].state == state(Phase::ready, next - 1))
      return damaged(path_, "it counts a block as taken that still waits");
    const std::size_t slot = slot_of(next);
    // First, since it needs memory. No ordinal comes twice, so the swap proves that it was whole.
    Result<Arrival> block = label(slot, next);
    std::uint64_t seen = state(Phase::ready, next);
    const bool is_ours =
        records()[slot].state.compare_exchange_strong(seen, state(Phase::taken, program));
    if (!is_ours && !was_taken(next) && header().taken == next) {
      return fail(phase_of(seen) == Phase::sealed ? Errc::closed : Errc::invalid_argument,
                  fmt::format("{} is damaged: {} cannot be taken; restart its agent",
                              path_.native(), block ? name_of(*block) : "the next block"));
    }
    header().taken.compare_exchange_strong(next, next + 1);  // Its taker may have died since.
    if (!is_ours) continue;
    if (block) {
      if (const Status intact = verify(*block); !intact) block = tl::unexpected(intact.error());
    }
    if (!block) damaged_offset = slot * block_bytes_;
    return block;
  }
  return fail(Errc::try_again);
}

void SlotsFile::note_release(std::size_t slot) const noexcept {
  std::ignore =
      os::try_access(region_.memory(), [&] { records()[slot].block_checksum = Record::kReleased; });
}

bool SlotsFile::was_released(std::size_t slot) const {
  std::uint64_t word = 0;
  std::ignore = os::try_access(region_.memory(), [&] { word = records()[slot].block_checksum; });
  return word == Record::kReleased;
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

bool SlotsFile::is_removed() const {
  const std::uint64_t inode = inode_at(path_);
  return inode != inode_ && (inode != 0 || errno == ENOENT);
}

bool SlotsFile::can_keep(const Arrival& block) const {
  struct stat file {};
  if (::lstat(path_.c_str(), &file) != 0) return errno != ENOENT;
  const std::byte* const end = memory().data() + block.offset + block.size_bytes;
  return file.st_ino == inode_ && end - whole().data() <= file.st_size;
}

Result<std::filesystem::path> SlotsFile::save_a_copy() const {
  const std::string draft = path_.native() + ".new";
  auto region = SharedRegion::create(draft, region_.memory().size());
  if (!region) return tl::unexpected(region.error());
  const SlotsFile copy(std::move(*region), draft, slots_, block_bytes_);
  if (!os::try_access(whole(), [&] { std::ranges::copy(whole(), copy.whole().begin()); }))
    return damaged(path_, "it has been truncated too");
  ::msync(copy.whole().data(), copy.whole().size(), MS_SYNC);
  for (const std::string& to : {path_.native(), fmt::format("{}.{}", path_.native(), inode_)}) {
    if (::link(draft.c_str(), to.c_str()) == 0) return to;
  }
  return os::cannot("create", path_);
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
