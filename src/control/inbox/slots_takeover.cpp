// How a SlotsFile begins with its predecessor's blocks, and finds out whether any is missing.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "control/inbox/slots_layout.hpp"
#include "control/inbox/slots_remains.hpp"
#include "os/file.hpp"
#include "os/region_label.hpp"
#include "os/uncancellable.hpp"

namespace stile::control {
namespace {

using handoff::Arrival;
using os::File;
using os::RegionLabel;
using Choice = InboxRecovery::Choice;

constexpr std::string_view kToDiscard =
    "to give up its blocks, remove it or use --inbox-recovery discard";

tl::unexpected<Error> in_use(const std::filesystem::path& path) {
  return fail(Errc::system,
              fmt::format("{} is in use by another process; choose another path", path.native()));
}

/// To read a hole takes a page, and on a full tmpfs that is a signal. Copies often have holes.
Status fill_holes(const std::filesystem::path& path, std::size_t size_bytes) {
  const File file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!file ||
      ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(size_bytes)) == 0 ||
      errno != ENOSPC)
    return {};
  return os::cannot("make room to read", path);
}

/// Nothing shows that such a block has escaped the damage.
void give_up_unchecked(std::vector<Arrival>& blocks, const InboxRecovery& recovery) {
  std::erase_if(blocks, [&](const Arrival& block) {
    if (!block.checksum && recovery.log)
      recovery.log(fmt::format("{} has no checksum, and is given up", name_of(block)));
    return !block.checksum;
  });
}

/// What to do about a problem with the old file. Success means to go on, as the caller has chosen.
Status judge(const InboxRecovery& recovery, const std::string& problem, bool can_salvage) {
  if (recovery.choice == Choice::discard) {
    if (recovery.log) recovery.log(problem + "; discarding its blocks");
    return {};
  }
  if (recovery.choice == Choice::salvage && can_salvage) {
    if (recovery.log) recovery.log(problem + "; keeping the blocks that are whole");
    return {};
  }
  const std::string_view to_salvage =
      can_salvage ? "to keep the blocks that are whole, use --inbox-recovery salvage; " : "";
  return fail(Errc::invalid_argument, fmt::format("{}; {}{}", problem, to_salvage, kToDiscard));
}

}  // namespace

/// The blocks that wait in a predecessor's file, and whose records are whole.
struct SlotsFile::Estate {
  SlotsFile file;
  std::vector<Arrival> blocks{};  ///< The oldest first.
  std::string problem{};          ///< Empty if those are known to be all.
};

bool SlotsFile::may_have_lost_pages() const {
  const Boot boot{header().boot, header().boot_began_at_ns, header().boot_stamp_ns};
  return !boot.vouches_for(path_);
}

// Blocks are taken in order, so those that wait have every ordinal from some point on.
SlotsFile::Estate SlotsFile::take_stock(SlotsFile old) {
  std::ignore = old.seal();
  const std::uint64_t first = old.header().taken;
  const std::uint64_t arrived = old.header().arrived;
  std::vector<std::pair<std::uint64_t, Arrival>> found;
  bool is_consistent = first <= arrived;
  std::size_t sealed = 0;
  for (std::size_t slot = 0; slot < old.slots_; ++slot) {
    const Record& record = old.records()[slot];
    const std::uint64_t seen = record.state;
    const bool is_sealed = phase_of(seen) == Phase::sealed;
    // By the counts it waits, so its state is what has been damaged.
    const bool should_wait = old.has_checks_ && record.own_checksum != 0 &&
                             record.ordinal >= first && record.ordinal < arrived &&
                             !is_a_taker(seen, old.header().most_programs());
    if (!is_sealed && !should_wait) continue;
    const std::uint64_t ordinal = should_wait ? record.ordinal : number_of(seen);
    Result<Arrival> block = old.label(slot, ordinal);
    const bool is_whole = block && seen == state(Phase::sealed, ordinal);
    is_consistent &= is_whole;
    sealed += is_whole ? 1 : 0;
    if (block) found.emplace_back(ordinal, std::move(*block));
  }
  std::ranges::sort(found, {}, [](const auto& each) { return each.first; });

  Estate estate{std::move(old)};
  std::uint64_t next = first;
  for (auto& [ordinal, block] : found) {
    is_consistent &= ordinal == next++;
    estate.blocks.push_back(std::move(block));
  }
  // A server that was killed may not have counted its last block.
  if (!is_consistent || (next != arrived && next != arrived + 1)) {
    estate.problem =
        fmt::format("{} is damaged: {} blocks should wait in it, and it has {} records",
                    estate.file.path_.native(), arrived - std::min(first, arrived), sealed);
  }
  return estate;
}

/// None if no block is to be kept.
Result<std::optional<SlotsFile::Estate>> SlotsFile::weigh(SlotsFile old, bool is_rebuilt,
                                                          const InboxRecovery& recovery) {
  Estate estate = take_stock(std::move(old));
  const std::string& path = estate.file.path_.native();
  const bool is_in_doubt = estate.file.may_have_lost_pages();
  if (is_in_doubt && (!estate.blocks.empty() || !estate.problem.empty())) {
    estate.problem = fmt::format(
        "{} has {} waiting blocks, but was not synced, and the machine may have crashed since: "
        "blocks may be torn or missing, or have been received already",
        path, estate.blocks.size());
  } else if (is_in_doubt && recovery.log) {
    recovery.log(fmt::format(
        "{} shows no waiting block, but was not synced; if the machine has crashed since, any "
        "that waited are lost",
        path));
  }
  if (is_rebuilt && estate.problem.empty()) estate.problem = fmt::format("{} is damaged", path);
  if (!estate.problem.empty()) {
    const bool can_salvage = estate.file.has_checks_ || estate.blocks.empty() ||
                             std::ranges::any_of(estate.blocks, [](const Arrival& each) {
                               return each.checksum.has_value();
                             });
    if (const Status goes_on = judge(recovery, estate.problem, can_salvage); !goes_on)
      return tl::unexpected(goes_on.error());
    if (recovery.choice == Choice::discard) return std::nullopt;
    give_up_unchecked(estate.blocks, recovery);
  }
  if (estate.blocks.empty()) return std::nullopt;
  return estate;
}

/// What is to be taken over from a server that has gone. A file that has nothing is removed.
Result<std::optional<SlotsFile::Estate>> SlotsFile::predecessor(const std::filesystem::path& path,
                                                                const InboxOptions& sizes,
                                                                const InboxRecovery& recovery) {
  if (inode_at(path) == 0 && errno == ENOENT) return std::nullopt;
  auto old = SharedRegion::open(path).and_then([&](SharedRegion&& region) -> Result<SlotsFile> {
    if (!region.abandoned()) return in_use(path);
    return fill_holes(path, RegionLabel::kHeaderBytes + region.memory().size()).and_then([&] {
      return check(std::move(region), path);
    });
  });
  Result<std::optional<Estate>> estate = std::nullopt;
  if (old) {
    estate = weigh(std::move(*old), false, recovery);
    if (!estate || *estate) return estate;
  } else if (old.error().code() != Errc::invalid_argument) {
    return tl::unexpected(old.error());
  } else if (const std::optional<SlotsRemains> remains = SlotsRemains::at(path)) {
    if (remains->is_in_use()) return in_use(path);
    const bool is_later = remains->is_of_a_later_version();
    if (recovery.choice == Choice::salvage && !is_later && !remains->has_no_record()) {
      estate = remains->rebuild(sizes).and_then(
          [&](SlotsFile&& copy) { return weigh(std::move(copy), true, recovery); });
      if (!estate || *estate) return estate;
    } else {
      const char* const what = is_later ? "from another version of Stile" : "damaged";
      const Status goes_on =
          judge(recovery, fmt::format("{} is {}", path.native(), what), !is_later);
      if (!goes_on) return tl::unexpected(goes_on.error());
    }
    if (const Status removed = remains->remove(); !removed) return tl::unexpected(removed.error());
  }
  // This removes a region that was left over, and refuses any other file.
  if (const auto probe = SharedRegion::create(path, 1); !probe)
    return tl::unexpected(probe.error());
  return std::nullopt;
}

// The old file has the blocks until the rename, and the new one from then on.
Result<SlotsFile> SlotsFile::create(const std::filesystem::path& path, std::size_t slots,
                                    std::size_t block_bytes, const InboxRecovery& recovery) {
  const os::Uncancellable uncancellable;
  std::error_code error;
  const std::filesystem::path whole = std::filesystem::absolute(path, error);
  if (error) return os::cannot("create", path, error.value());
  const InboxOptions sizes{slots, block_bytes};
  // A file with no blocks gives up its space first.
  bool is_logged = false;
  {
    const auto early = predecessor(path, sizes, recovery);
    if (!early) return tl::unexpected(early.error());
    is_logged = early->has_value();
  }

  const std::filesystem::path draft = path.native() + ".new";
  auto region = SharedRegion::create(draft, region_bytes(slots, block_bytes));
  if (!region) return tl::unexpected(region.error());
  SlotsFile file(std::move(*region), whole, slots, block_bytes);
  const Boot boot = Boot::current();
  new (&file.header()) Header{.magic = Header::kMagic,
                              .version = Header::kVersion,
                              .slots = slots,
                              .block_bytes = block_bytes,
                              .boot = boot.id,
                              .arrived = 0,
                              .taken = 0,
                              .boot_began_at_ns = boot.began_at_ns,
                              .boot_stamp_ns = boot.stamp_ns,
                              .has_checks = UINT64_MAX,
                              .is_sealed = 0,
                              .programs = 0,
                              .counts_programs = UINT64_MAX};
  std::ranges::copy(std::as_bytes(std::span(RegionLabel::kLasting)), file.whole().begin());
  file.has_checks_ = true;
  file.inode_ = inode_at(draft);

  // Only one server can have the draft, so no rival changes this answer.
  const auto old = predecessor(path, sizes, is_logged ? InboxRecovery{recovery.choice} : recovery);
  if (!old) return tl::unexpected(old.error());
  if (const std::optional<Estate>& estate = *old; estate) {
    if (const Status copied = file.copy_from(*estate, recovery); !copied)
      return tl::unexpected(copied.error());
  }
  // After a crash of the machine the path must lead to a file that says so, with what it inherited.
  if (::msync(file.whole().data(), file.whole().size(), MS_SYNC) != 0 && errno == EIO)
    return os::cannot("write", draft);
  if (::rename(draft.c_str(), path.c_str()) != 0) return os::cannot("replace", path);
  // Or a crash of the machine could bring the old file back, and its blocks would come twice.
  const File directory(::open(whole.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory) ::fsync(directory.get());
  return file;
}

Status SlotsFile::copy_from(const Estate& estate, const InboxRecovery& recovery) const {
  const SlotsFile& old = estate.file;
  const std::size_t longest = std::ranges::max(estate.blocks, {}, &Arrival::size_bytes).size_bytes;
  if (estate.blocks.size() > slots_ || longest > block_bytes_) {
    return fail(Errc::invalid_argument,
                fmt::format("{} has {} blocks of up to {} bytes that no program has received; give "
                            "the inbox room for them, or remove that file to give them up",
                            path_.native(), estate.blocks.size(), longest));
  }
  std::vector<Arrival> kept;
  for (const Arrival& block : estate.blocks) {
    if (const Status intact = old.verify(block); intact) {
      kept.push_back(block);
    } else if (Status goes_on = judge(recovery, std::string(intact.error().message()), true);
               !goes_on || recovery.choice == Choice::discard) {
      return goes_on;
    }
  }
  if (kept.size() < estate.blocks.size()) give_up_unchecked(kept, recovery);
  const auto unchecked =
      std::ranges::count_if(kept, [](const Arrival& block) { return !block.checksum; });
  if (unchecked > 0 && old.has_checks_ && recovery.log) {
    recovery.log(fmt::format("{} blocks in {} had only just arrived, and have no checksum yet",
                             unchecked, path_.native()));
  }
  for (std::size_t slot = 0; slot < kept.size(); ++slot) {
    Arrival& block = kept[slot];
    const std::size_t from = std::exchange(block.offset, slot * block_bytes_);
    std::memcpy(&memory()[block.offset], &old.memory()[from], block.size_bytes);
    if (!add(block, slot)) return os::cannot("write", path_, ENOSPC);
  }
  return {};
}

}  // namespace stile::control
