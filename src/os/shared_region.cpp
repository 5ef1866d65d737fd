// The creator holds a lock on the file for as long as it lives. The kernel drops
// it even after SIGKILL, which is how others tell a live region from a leftover.
#include "stile/shared_region.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cstring>
#include <optional>

#include "os/file.hpp"
#include "os/planted_files.hpp"
#include "os/region_label.hpp"
#include "os/uncancellable.hpp"

namespace stile {
namespace {

using os::cannot;
using os::File;
using Label = os::RegionLabel;

constexpr std::uint64_t kDoorbellOffset = 64;
constexpr std::uint64_t kHeaderBytes = Label::kHeaderBytes;
constexpr std::uint64_t kMaxSizeBytes = std::uint64_t{1} << 47U;
constexpr int kOpenFlags = O_RDWR | O_CLOEXEC | O_NONBLOCK | O_NOCTTY;
constexpr struct flock kWholeFile = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

std::optional<Label> read_label(const File& file) {
  Label label;
  if (::pread(file.get(), &label, sizeof label, 0) != sizeof label) return std::nullopt;
  if (label.magic != Label::kPlain && label.magic != Label::kLasting) return std::nullopt;
  if (label.size_bytes > kMaxSizeBytes) return std::nullopt;
  return label;
}

/// Zero unless it is on hugetlbfs.
std::uint64_t huge_page_bytes(const File& file) {
  struct statfs system {};
  return ::fstatfs(file.get(), &system) == 0 && system.f_type == HUGETLBFS_MAGIC ? system.f_bsize
                                                                                 : 0;
}

std::uint64_t file_bytes_for(const File& file, std::uint64_t size_bytes) {
  const std::uint64_t unit = std::max<std::uint64_t>(huge_page_bytes(file), 1);
  return (kHeaderBytes + size_bytes + unit - 1) / unit * unit;
}

// A file of huge pages can be written only through a mapping.
bool write_label(const File& file, const Label& label) {
  const std::uint64_t page_bytes = huge_page_bytes(file);
  if (page_bytes == 0)
    return ::pwrite(file.get(), &label, sizeof label, 0) == sizeof label &&
           ::fdatasync(file.get()) == 0;
  const os::ForkHeldOff hold;  // A child's copy of the mapping would keep the lock.
  void* page = ::mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (page == MAP_FAILED) return false;
  // Over a cgroup's limit on huge pages this fails, where a store would be a signal.
  const int error_number = ::posix_fallocate(file.get(), 0, static_cast<off_t>(page_bytes));
  if (error_number == 0) std::memcpy(page, &label, sizeof label);
  ::munmap(page, page_bytes);
  errno = error_number;
  return error_number == 0;
}

tl::unexpected<Error> cannot_fill(std::string_view action, const File& file,
                                  const std::filesystem::path& path, int error_number) {
  auto error = cannot(action, path, error_number);
  if (huge_page_bytes(file) == 0 || (error_number != ENOMEM && error_number != ENOSPC))
    return error;
  return fail(
      error.value().code(),
      fmt::format("{}; too few huge pages are free for the region and its header of {} bytes",
                  error.value().message(), kHeaderBytes));
}

bool take_lock(const File& file) {
  auto lock = kWholeFile;
  return ::fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

// Closing is not enough while a new child process has a copy of the descriptor.
void release_lock(const File& file) {
  auto lock = kWholeFile;
  lock.l_type = F_UNLCK;
  ::fcntl(file.get(), F_OFD_SETLK, &lock);
}

bool locked_by_another(const File& file) {
  auto lock = kWholeFile;
  return ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

tl::unexpected<Error> refuse(Errc code, const std::filesystem::path& path, std::string_view why) {
  return fail(code, fmt::format("{} {}", path.native(), why));
}

/// Whether the path still leads to this file. It may have been moved, or replaced.
bool is_at(const File& file, const std::filesystem::path& path) {
  struct stat held {};
  struct stat named {};
  return ::fstat(file.get(), &held) == 0 && ::lstat(path.c_str(), &named) == 0 &&
         held.st_dev == named.st_dev && held.st_ino == named.st_ino;
}

std::filesystem::path directory_of(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

/// Asked first, because the kernel's own answer is SIGXFSZ.
bool is_over_the_limit(std::uint64_t file_bytes) {
  rlimit limit{};
  return ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && file_bytes > limit.rlim_cur;
}

Status remove_leftover(const std::filesystem::path& path) {
  const File file(::open(path.c_str(), kOpenFlags | O_NOFOLLOW));
  if (!file) return errno == ENOENT ? Status{} : cannot("replace", path);
  if (!read_label(file)) {
    return refuse(Errc::invalid_argument, path,
                  "exists and is not a Stile region; remove it or choose another path");
  }
  // A rival may have replaced it since we opened it, and the path is then theirs.
  if (!take_lock(file) || !is_at(file, path)) {
    return refuse(Errc::system, path, "is in use by another process; choose another path");
  }
  if (::unlink(path.c_str()) != 0) return cannot("replace", path);
  return {};
}

Result<const std::uint64_t*> find_word(std::span<std::byte> memory, std::uint64_t offset) {
  if (offset > memory.size() || memory.size() - offset < sizeof(std::uint64_t)) {
    return fail(Errc::out_of_bounds, fmt::format("no counter at offset {} of a region of {} bytes",
                                                 offset, memory.size()));
  }
  if (offset % sizeof(std::uint64_t) != 0) {
    return fail(Errc::misaligned, fmt::format("offset {} is not a multiple of 8", offset));
  }
  return reinterpret_cast<const std::uint64_t*>(&memory[offset]);
}

}  // namespace

struct SharedRegion::Mapping {
  File file;
  File lock;  ///< Only the creator has it, and not even its children.
  std::filesystem::path path;
  std::span<std::byte> bytes{};
  std::span<std::byte> memory{};

  ~Mapping() {
    if (!bytes.empty()) ::munmap(bytes.data(), bytes.size());
    if (!lock) return;
    if (is_at(lock, path)) ::unlink(path.c_str());
    release_lock(lock);
  }

  // The file gets its name only when it is locked and labelled. So wherever its creator dies,
  // a successor finds nothing, or a file that it knows.
  Status make(const Label& label) {
    constexpr mode_t kMode = S_IRUSR | S_IWUSR;
    const auto lock_and_label = [&] { return take_lock(lock) && write_label(lock, label); };
    const std::filesystem::path directory = directory_of(path);
    lock = File::closed_on_fork(
        [&] { return ::open(directory.c_str(), kOpenFlags | O_TMPFILE, kMode); });
    if (lock && lock_and_label() &&
        ::linkat(AT_FDCWD, fmt::format("/proc/self/fd/{}", lock.get()).c_str(), AT_FDCWD,
                 path.c_str(), AT_SYMLINK_FOLLOW) == 0) {
      return {};
    }
    // That takes /proc, and a file system that has nameless files. Any other error comes again.
    lock = File::closed_on_fork(
        [&] { return ::open(path.c_str(), kOpenFlags | O_CREAT | O_EXCL, kMode); });
    if (!lock) return cannot("create", path);
    return lock_and_label() ? Status{} : cannot_fill("write", lock, path, errno);
  }

  Status map(std::uint64_t size_bytes) {
    const std::size_t length = file_bytes_for(file, size_bytes);
    void* start = ::mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (start == MAP_FAILED) return cannot("map", path);
    bytes = {static_cast<std::byte*>(start), length};
    memory = bytes.subspan(kHeaderBytes, size_bytes);
    return {};
  }
};

Result<SharedRegion> SharedRegion::create(const std::filesystem::path& path,
                                          std::uint64_t size_bytes) {
  const os::Uncancellable uncancellable;
  if (size_bytes == 0 || size_bytes > kMaxSizeBytes) {
    return fail(Errc::invalid_argument,
                fmt::format("a shared region must have 1 to {} bytes", kMaxSizeBytes));
  }
  os::plug_standard_descriptors();
  auto mapping = std::make_unique<Mapping>();
  const auto cannot_reserve = [&](int error_number) {
    return cannot_fill(fmt::format("reserve {} bytes for", size_bytes), mapping->lock, path,
                       error_number);
  };
  if (is_over_the_limit(sizeof(Label))) return cannot_reserve(EFBIG);
  if (auto removed = remove_leftover(path); !removed) return tl::unexpected(removed.error());

  std::error_code error;
  mapping->path = std::filesystem::absolute(path, error);  // The program may change directory.
  if (error) return cannot("create", path, error.value());
  if (auto made = mapping->make({.size_bytes = size_bytes}); !made) {
    return tl::unexpected(made.error());
  }
  const std::uint64_t length = file_bytes_for(mapping->lock, size_bytes);
  if (is_over_the_limit(length)) return cannot_reserve(EFBIG);
  if (const int error_number =
          ::posix_fallocate(mapping->lock.get(), 0, static_cast<off_t>(length))) {
    return cannot_reserve(error_number);
  }
  // A mapping would keep the lock of the descriptor that it came from, and the kernel may
  // free a dead process's mappings only after its successor has started.
  mapping->file = File(::open(path.c_str(), kOpenFlags | O_NOFOLLOW));
  if (!mapping->file) return cannot("open", path);
  if (auto mapped = mapping->map(size_bytes); !mapped) return tl::unexpected(mapped.error());
  return SharedRegion(std::move(mapping));
}

Result<SharedRegion> SharedRegion::open(const std::filesystem::path& path) {
  const os::Uncancellable uncancellable;
  os::plug_standard_descriptors();
  auto mapping = std::make_unique<Mapping>();
  mapping->path = path;
  Result<File> file = os::open_unless_planted(path, kOpenFlags);
  if (!file) return tl::unexpected(file.error());
  mapping->file = std::move(*file);
  struct stat status {};
  if (::fstat(mapping->file.get(), &status) != 0) return cannot("open", path);

  const auto label = read_label(mapping->file);
  if (!label || static_cast<std::uint64_t>(status.st_size) !=
                    file_bytes_for(mapping->file, label->size_bytes)) {
    return refuse(Errc::invalid_argument, path, "is not a Stile region, or is still being made");
  }
  if (auto mapped = mapping->map(label->size_bytes); !mapped) {
    return tl::unexpected(mapped.error());
  }
  return SharedRegion(std::move(mapping));
}

SharedRegion::SharedRegion(std::unique_ptr<Mapping> mapping) : mapping_(std::move(mapping)) {}
SharedRegion::SharedRegion(SharedRegion&&) noexcept = default;
SharedRegion& SharedRegion::operator=(SharedRegion&&) noexcept = default;
SharedRegion::~SharedRegion() = default;

std::span<std::byte> SharedRegion::memory() const {
  return mapping_->memory;
}

Doorbell& SharedRegion::doorbell() const {
  return *reinterpret_cast<Doorbell*>(&mapping_->bytes[kDoorbellOffset]);
}

Result<std::uint64_t> SharedRegion::counter(std::uint64_t offset) const {
  const auto word = find_word(memory(), offset);
  if (!word) return tl::unexpected(word.error());
  return read_counter(**word);
}

Result<bool> SharedRegion::wait_until(std::uint64_t offset, std::uint64_t value,
                                      std::chrono::nanoseconds timeout) const {
  const auto word = find_word(memory(), offset);
  if (!word) return tl::unexpected(word.error());
  return doorbell().wait_until(**word, value, timeout);
}

bool SharedRegion::abandoned() const {
  return !locked_by_another(mapping_->file);
}

}  // namespace stile
