#include "control/inbox/slots_remains.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

#include "control/inbox/slots_layout.hpp"

namespace stile::control {
namespace {

using os::RegionLabel;

bool is_blank(Bytes bytes) {
  return std::ranges::all_of(bytes, [](std::byte each) { return each == std::byte{0}; });
}

/// Gives how many bytes the file had for it, or -1.
ssize_t read_at(const os::File& file, std::span<std::byte> into, std::size_t offset) {
  std::size_t done = 0;
  while (done < into.size()) {
    const ssize_t count =
        ::pread(file.get(), &into[done], into.size() - done, static_cast<off_t>(offset + done));
    if (count < 0) return count;
    if (count == 0) break;
    done += count;
  }
  return static_cast<ssize_t>(done);
}

}  // namespace

std::optional<SlotsRemains> SlotsRemains::at(const std::filesystem::path& path) {
  SlotsRemains remains;
  remains.path_ = path;
  remains.file_ = os::File(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  if (!remains.file_ || ::fstat(remains.file_.get(), &remains.status_) != 0 ||
      !S_ISREG(remains.status_.st_mode))
    return std::nullopt;
  const ssize_t count = read_at(remains.file_, remains.head_, 0);
  if (count < 0) return std::nullopt;
  const bool has_label =
      std::memcmp(remains.head_.data(), RegionLabel::kLasting.data(),
                  std::min<std::size_t>(count, RegionLabel::kLasting.size())) == 0;
  if (has_label || remains.header().magic == SlotsFile::Header::kMagic ||
      is_blank(Bytes(remains.head_).first(RegionLabel::kHeaderBytes)))
    return remains;
  return std::nullopt;
}

const SlotsFile::Header& SlotsRemains::header() const {
  return *reinterpret_cast<const SlotsFile::Header*>(&head_[RegionLabel::kHeaderBytes]);
}

bool SlotsRemains::is_in_use() const {
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  return ::fcntl(file_.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

bool SlotsRemains::is_of_a_later_version() const {
  return header().magic == SlotsFile::Header::kMagic &&
         header().version > SlotsFile::Header::kVersion;
}

bool SlotsRemains::has_no_record() const {
  std::vector<std::byte> piece(1U << 20U);
  for (std::size_t offset = head_.size();; offset += piece.size()) {
    const ssize_t count = read_at(file_, piece, offset);
    if (count <= 0) return count == 0;
    if (!is_blank(Bytes(piece).first(count))) return false;
  }
}

// Two of the three must agree: the sizes, the label and the length.
Result<SlotsFile> SlotsRemains::rebuild(const InboxOptions& guess) const {
  const auto& label = *reinterpret_cast<const RegionLabel*>(head_.data());
  for (const InboxOptions& sizes : {InboxOptions{header().slots, header().block_bytes}, guess}) {
    if (!sizes.validate()) continue;
    const std::size_t size_bytes = SlotsFile::region_bytes(sizes.slots, sizes.block_bytes);
    if (size_bytes != label.size_bytes &&
        std::cmp_not_equal(RegionLabel::kHeaderBytes + size_bytes, status_.st_size))
      continue;
    auto region = SharedRegion::create(path_.native() + ".salvaged", size_bytes);
    if (!region) return tl::unexpected(region.error());
    if (read_at(file_, region->memory(), RegionLabel::kHeaderBytes) < 0)
      return os::cannot("read", path_);
    return SlotsFile(std::move(*region), path_, sizes.slots, sizes.block_bytes);
  }
  return fail(Errc::invalid_argument,
              fmt::format("{} is damaged, and no longer tells its sizes; to keep its blocks, give "
                          "the inbox the slots and the block size that it had",
                          path_.native()));
}

Status SlotsRemains::remove() const {
  // A rival may have replaced it, and the path is then theirs.
  if (SlotsFile::inode_at(path_) == status_.st_ino && ::unlink(path_.c_str()) != 0)
    return os::cannot("replace", path_);
  return {};
}

}  // namespace stile::control
