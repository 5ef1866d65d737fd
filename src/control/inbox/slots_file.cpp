#include "control/inbox/slots_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <tuple>

#include "control/inbox/boot.hpp"
#include "os/file.hpp"
#include "os/page_faults.hpp"
#include "os/region_label.hpp"
#include "os/uncancellable.hpp"
#include "stile/endpoint.hpp"

namespace stile::control {
namespace {

using handoff::Arrival;
using os::cannot;
using os::File;
using os::RegionLabel;
using Word = std::atomic<std::uint64_t>;

constexpr std::array<char, 8> kMagic = {'S', 'T', 'I', 'L', 'E', 'I', 'N', 'B'};
/// Every later release must still copy the blocks out of a file of each earlier version.
constexpr std::uint64_t kVersion = 1;
constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kSenderBytes = 1024;
static_assert(Endpoint::kAddressBytes <= kSenderBytes && Word::is_always_lock_free);

enum class Phase : std::uint8_t { empty, ready, taken, sealed };

/// The number is a program's if the block is taken, and otherwise the block's ordinal.
constexpr std::uint64_t state(Phase phase, std::uint64_t number) {
  return number << 2U | static_cast<std::uint64_t>(phase);
}
constexpr Phase phase_of(std::uint64_t word) {
  return static_cast<Phase>(word & 3U);
}
constexpr std::uint64_t number_of(std::uint64_t word) {
  return word >> 2U;
}

std::uint64_t inode_at(const std::filesystem::path& path) {
  struct stat file {};
  return ::lstat(path.c_str(), &file) == 0 ? file.st_ino : 0;
}

bool has_magic(const SharedRegion& region) {
  return region.memory().size() >= kPageBytes &&
         std::memcmp(region.memory().data(), kMagic.data(), kMagic.size()) == 0;
}

bool is_lasting(const std::filesystem::path& path) {
  const File file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  RegionLabel label;
  return file && ::read(file.get(), &label, sizeof label) > 0 &&
         label.magic == RegionLabel::kLasting;
}

tl::unexpected<Error> damaged(const std::filesystem::path& path) {
  return fail(Errc::invalid_argument,
              fmt::format("{} is damaged; remove it to give up its blocks", path.native()));
}

}  // namespace

struct SlotsFile::Header {
  std::array<char, 8> magic;
  std::uint64_t version;
  std::uint64_t slots;
  std::uint64_t block_bytes;
  Boot::Id boot;  ///< Unless zeros, a disk may have only part of the file once that boot is over.
  Word arrived;   ///< How many blocks have.
  Word taken;     ///< So many of the oldest have been, at least.
  std::int64_t boot_began_at_ns;  ///< See Boot. A file may lack it, and then has zero here.
  std::int64_t boot_stamp_ns;     ///< Likewise.
};

struct SlotsFile::Record {
  Word state;
  /// Not about this slot: in record `ordinal % slots`, it says which slot has that block.
  Word queued_slot;
  std::uint64_t id;
  std::uint64_t size_bytes;
  std::array<char, kSenderBytes> sender;
};

SlotsFile::SlotsFile(SharedRegion region, std::filesystem::path path, std::size_t slots,
                     std::size_t block_bytes)
    : region_(std::move(region)),
      path_(std::move(path)),
      slots_(slots),
      block_bytes_(block_bytes) {}

std::size_t SlotsFile::slots_offset(std::size_t slots) {
  static_assert(sizeof(Header) == 96 && sizeof(Record) == 1056);
  return kPageBytes + (slots * sizeof(Record) + kPageBytes - 1) / kPageBytes * kPageBytes;
}

SlotsFile::Header& SlotsFile::header() const {
  return *reinterpret_cast<Header*>(region_.memory().data());
}

std::span<SlotsFile::Record> SlotsFile::records() const {
  return {reinterpret_cast<Record*>(&region_.memory()[kPageBytes]), slots_};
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
  if (!has_magic(region) || header->version != kVersion) {
    return fail(Errc::invalid_argument,
                fmt::format("{} is from another version of Stile", path.native()));
  }
  const InboxOptions sizes{header->slots, header->block_bytes};
  if (!sizes.validate() ||
      region.memory().size() != slots_offset(sizes.slots) + sizes.slots * sizes.block_bytes) {
    return damaged(path);
  }
  return SlotsFile(std::move(region), path, sizes.slots, sizes.block_bytes);
}

/// The sealed file of a server that has gone, if blocks wait in it. One that has none is removed.
Result<std::optional<SlotsFile>> SlotsFile::predecessor(const std::filesystem::path& path) {
  if (inode_at(path) == 0 && errno == ENOENT) return std::nullopt;
  auto region = SharedRegion::open(path);
  if (!region && region.error().code() != Errc::invalid_argument) {
    return tl::unexpected(region.error());
  }
  if (region && !region->abandoned()) {
    return fail(Errc::system,
                fmt::format("{} is in use by another process; choose another path", path.native()));
  }
  if (region && has_magic(*region)) {
    auto old = check(std::move(*region), path);
    if (!old) return tl::unexpected(old.error());
    if (!old->may_have_lost_pages() && old->seal()) return std::move(*old);
  } else if (is_lasting(path)) {
    return damaged(path);
  }
  // This removes a region that was left over, and refuses any other file.
  if (const auto probe = SharedRegion::create(path, 1); !probe)
    return tl::unexpected(probe.error());
  return std::nullopt;
}

// The old file has the blocks until the rename, and the new one from then on.
Result<SlotsFile> SlotsFile::create(const std::filesystem::path& path, std::size_t slots,
                                    std::size_t block_bytes) {
  const os::Uncancellable uncancellable;
  std::error_code error;
  const std::filesystem::path whole = std::filesystem::absolute(path, error);
  if (error) return cannot("create", path, error.value());
  // A file with no blocks gives up its space first.
  if (const auto early = predecessor(path); !early) return tl::unexpected(early.error());

  const std::filesystem::path draft = path.native() + ".new";
  auto region = SharedRegion::create(draft, slots_offset(slots) + slots * block_bytes);
  if (!region) return tl::unexpected(region.error());
  SlotsFile file(std::move(*region), whole, slots, block_bytes);
  const Boot boot = Boot::current();
  new (&file.header()) Header{kMagic, kVersion,         slots,        block_bytes, boot.id, {0},
                              {0},    boot.began_at_ns, boot.stamp_ns};
  std::ranges::copy(std::as_bytes(std::span(RegionLabel::kLasting)),
                    file.region_.memory().data() - RegionLabel::kHeaderBytes);
  file.inode_ = inode_at(draft);

  // Only one server can have the draft, so no rival changes this answer.
  const auto old = predecessor(path);
  if (!old) return tl::unexpected(old.error());
  if (const std::optional<SlotsFile>& source = *old; source) {
    if (const Status copied = file.copy_from(*source); !copied)
      return tl::unexpected(copied.error());
  }
  if (::rename(draft.c_str(), path.c_str()) != 0) return cannot("replace", path);
  // Or a crash of the machine could bring the old file back, and its blocks would come twice.
  const File directory(::open(whole.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory && old->has_value()) ::fsync(directory.get());
  return file;
}

Status SlotsFile::copy_from(const SlotsFile& old) const {
  std::vector<std::pair<std::uint64_t, std::size_t>> waiting;  // Ordinals and slots.
  std::uint64_t longest = 0;
  for (std::size_t slot = 0; slot < old.slots_; ++slot) {
    const Record& record = old.records()[slot];
    if (phase_of(record.state) != Phase::sealed) continue;
    waiting.emplace_back(number_of(record.state), slot);
    longest = std::max(longest, record.size_bytes);
  }
  if (waiting.size() > slots_ || longest > block_bytes_) {
    return fail(Errc::invalid_argument,
                fmt::format("{} has {} blocks of up to {} bytes that no program has received; give "
                            "the inbox room for them, or remove that file to give them up",
                            path_.native(), waiting.size(), longest));
  }
  std::sort(waiting.begin(), waiting.end());
  for (std::size_t slot = 0; slot < waiting.size(); ++slot) {
    Result<Arrival> block = old.label(waiting[slot].second);
    if (!block) return tl::unexpected(block.error());
    const std::size_t from = std::exchange(block->offset, slot * block_bytes_);
    std::memcpy(&memory()[block->offset], &old.memory()[from], block->size_bytes);
    if (!add(*block)) return damaged(path_);
  }
  return {};
}

Result<std::vector<Arrival>> SlotsFile::inherited() const {
  std::vector<Arrival> blocks;
  while (blocks.size() < std::min<std::uint64_t>(header().arrived, slots_)) {
    Result<Arrival> block = label(blocks.size());
    if (!block) return tl::unexpected(block.error());
    blocks.push_back(std::move(*block));
  }
  return blocks;
}

bool SlotsFile::add(const Arrival& arrival) const {
  const std::string sender = arrival.sender->to_string();
  const std::size_t slot = arrival.offset / block_bytes_;
  return os::try_access(region_.memory(), [&] {
    const std::uint64_t ordinal = header().arrived;
    Record& record = records()[slot];
    record.id = arrival.id;
    record.size_bytes = arrival.size_bytes;
    record.sender[sender.copy(record.sender.data(), kSenderBytes - 1)] = '\0';
    records()[ordinal % slots_].queued_slot = slot;
    record.state = state(Phase::ready, ordinal);
    header().arrived = ordinal + 1;
  });
}

std::size_t SlotsFile::slot_of(std::uint64_t ordinal) const {
  return records()[ordinal % slots_].queued_slot % slots_;
}

Result<Arrival> SlotsFile::label(std::size_t slot) const {
  const Record& record = records()[slot];
  const std::size_t size_bytes = record.size_bytes;
  const char* text = record.sender.data();
  auto sender = Address::parse(std::string(text, ::strnlen(text, kSenderBytes)));
  if (!sender || size_bytes > block_bytes_) return damaged(path_);
  return Arrival{record.id, std::make_shared<const Address>(std::move(*sender)),
                 slot * block_bytes_, size_bytes};
}

Result<Arrival> SlotsFile::take(std::uint64_t program) const {
  for (std::uint64_t next = header().taken; next < header().arrived; next = header().taken) {
    const std::size_t slot = slot_of(next);
    // First, since it needs memory. No ordinal comes twice, so the swap proves that it was whole.
    Result<Arrival> block = label(slot);
    std::uint64_t seen = state(Phase::ready, next);
    const bool is_ours =
        records()[slot].state.compare_exchange_strong(seen, state(Phase::taken, program));
    if (phase_of(seen) == Phase::sealed) break;
    header().taken.compare_exchange_strong(next, next + 1);  // Its taker may have died since.
    if (is_ours) return block;
  }
  return fail(Errc::try_again);
}

std::uint64_t SlotsFile::taker_of(std::uint64_t ordinal) const {
  std::uint64_t seen = state(Phase::empty, 0);
  std::ignore = os::try_access(region_.memory(), [&] {
    if (ordinal < header().arrived) seen = records()[slot_of(ordinal)].state;
  });
  return phase_of(seen) == Phase::taken ? number_of(seen) : 0;
}

void SlotsFile::clear(std::size_t slot) const {
  std::ignore =
      os::try_access(region_.memory(), [&] { records()[slot].state = state(Phase::empty, 0); });
}

bool SlotsFile::may_have_lost_pages() const {
  Boot boot;
  const auto read_boot = [&] {
    boot = {header().boot, header().boot_began_at_ns, header().boot_stamp_ns};
  };
  return os::try_access(region_.memory(), read_boot) && !boot.vouches_for(path_);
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
