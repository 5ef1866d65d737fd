// How a SlotsFile begins with its predecessor's blocks, and finds out whether any is missing.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "control/inbox/slots_layout.hpp"
#include "os/file.hpp"
#include "os/page_faults.hpp"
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

bool is_lasting(const std::filesystem::path& path) {
  const File file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  RegionLabel label;
  return file && ::read(file.get(), &label, sizeof label) > 0 &&
         label.magic == RegionLabel::kLasting;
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
  for (std::size_t slot = 0; slot < old.slots_; ++slot) {
    const std::uint64_t seen = old.records()[slot].state;
    if (phase_of(seen) != Phase::sealed) continue;
    Result<Arrival> block = old.label(slot, number_of(seen));
    is_consistent &= block.has_value();
    if (block) found.emplace_back(number_of(seen), std::move(*block));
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
                    estate.file.path_.native(), arrived - std::min(first, arrived), found.size());
  }
  return estate;
}

/// What is to be taken over from a server that has gone. A file that has nothing is removed.
Result<std::optional<SlotsFile::Estate>> SlotsFile::predecessor(const std::filesystem::path& path,
                                                                const InboxRecovery& recovery) {
  if (inode_at(path) == 0 && errno == ENOENT) return std::nullopt;
  auto region = SharedRegion::open(path);
  if (!region && region.error().code() != Errc::invalid_argument) {
    return tl::unexpected(region.error());
  }
  if (region && !region->abandoned()) {
    return fail(Errc::system,
                fmt::format("{} is in use by another process; choose another path", path.native()));
  }
  Status may_remove;
  if (region && has_magic(*region)) {
    auto old = check(std::move(*region), path);
    if (old) {
      Estate estate = take_stock(std::move(*old));
      const bool is_in_doubt = estate.file.may_have_lost_pages();
      if (is_in_doubt && (!estate.blocks.empty() || !estate.problem.empty())) {
        estate.problem = fmt::format(
            "{} has {} waiting blocks, but was not synced, and the machine may have crashed since: "
            "blocks may be torn or missing, or have been received already",
            path.native(), estate.blocks.size());
      } else if (is_in_doubt && recovery.log) {
        recovery.log(fmt::format(
            "{} shows no waiting block, but was not synced; if the machine has crashed since, any "
            "that waited are lost",
            path.native()));
      }
      if (!estate.problem.empty()) {
        may_remove = judge(recovery, estate.problem, estate.file.has_checks());
        if (!may_remove) return tl::unexpected(may_remove.error());
        std::erase_if(estate.blocks, [&](const Arrival& block) {
          if (recovery.choice == Choice::discard) return true;
          if (!block.checksum && recovery.log) {
            recovery.log(fmt::format("block {} from {} has no checksum, and is given up", block.id,
                                     block.sender->to_string()));
          }
          return !block.checksum;
        });
      }
      if (!estate.blocks.empty()) return estate;
    } else {
      may_remove = judge(recovery, std::string(old.error().message()), false);
    }
  } else if (is_lasting(path)) {
    may_remove = judge(recovery, fmt::format("{} is damaged", path.native()), false);
  }
  if (!may_remove) return tl::unexpected(may_remove.error());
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
  // A file with no blocks gives up its space first.
  bool is_logged = false;
  {
    const auto early = predecessor(path, recovery);
    if (!early) return tl::unexpected(early.error());
    is_logged = early->has_value();
  }

  const std::filesystem::path draft = path.native() + ".new";
  auto region = SharedRegion::create(draft, slots_offset(slots) + slots * block_bytes);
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
                              .programs = 0};
  std::ranges::copy(std::as_bytes(std::span(RegionLabel::kLasting)),
                    file.region_.memory().data() - RegionLabel::kHeaderBytes);
  file.inode_ = inode_at(draft);

  // Only one server can have the draft, so no rival changes this answer.
  const auto old = predecessor(path, is_logged ? InboxRecovery{recovery.choice} : recovery);
  if (!old) return tl::unexpected(old.error());
  if (const std::optional<Estate>& estate = *old; estate) {
    if (const Status copied = file.copy_from(*estate, recovery); !copied)
      return tl::unexpected(copied.error());
  }
  if (::rename(draft.c_str(), path.c_str()) != 0) return os::cannot("replace", path);
  // Or a crash of the machine could bring the old file back, and its blocks would come twice.
  const File directory(::open(whole.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory && old->has_value()) ::fsync(directory.get());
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
  std::vector<const Arrival*> whole;
  for (const Arrival& block : estate.blocks) {
    if (const Status intact = old.verify(block); intact) {
      whole.push_back(&block);
    } else if (Status goes_on = judge(recovery, std::string(intact.error().message()), true);
               !goes_on || recovery.choice == Choice::discard) {
      return goes_on;
    }
  }
  const auto unchecked =
      std::ranges::count_if(estate.blocks, [](const Arrival& block) { return !block.checksum; });
  if (unchecked > 0 && old.has_checks() && recovery.log) {
    recovery.log(fmt::format("{} blocks in {} had only just arrived, and have no checksum yet",
                             unchecked, path_.native()));
  }
  for (std::size_t slot = 0; slot < whole.size(); ++slot) {
    Arrival block = *whole[slot];
    const std::size_t from = std::exchange(block.offset, slot * block_bytes_);
    std::memcpy(&memory()[block.offset], &old.memory()[from], block.size_bytes);
    if (!add(block)) return os::cannot("write", path_, ENOSPC);
  }
  return {};
}

}  // namespace stile::control
