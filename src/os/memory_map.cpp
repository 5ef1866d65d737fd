#include "os/memory_map.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <optional>
#include <sstream>
#include <string>
#include <utility>

namespace stile::os {
namespace {

struct Mapping {
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  bool readable = false;
  bool writable = false;
  bool shared = false;
  // Only of a shared one, and only if the survey wants files.
  std::uint64_t offset = 0;
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::string path{};

  [[nodiscard]] bool is_of_a_segment() const { return path.starts_with("/SYSV"); }

  [[nodiscard]] bool is_of_a_file() const {
    std::error_code deleted;
    return path.starts_with('/') && !is_of_a_segment() &&
           !std::filesystem::is_character_file(path, deleted);
  }

  /// Its `device` and `inode`. A segment's number may also be the inode of a memfd, on one mount.
  /// A device may have several nodes.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> identity() const {
    if (is_of_a_segment()) return {SharedFile::kOfSegments, inode};
    struct stat node {};
    const bool is_a_device = ::stat(path.c_str(), &node) == 0 && S_ISCHR(node.st_mode);
    return is_a_device ? std::pair(SharedFile::kOfDevices, node.st_rdev) : std::pair(device, inode);
  }

  // The kernel's own files are on mounts that have no name. One that was deleted has its folder.
  [[nodiscard]] bool is_on_disk() const {
    const auto is_in_memory = [&](const std::filesystem::path& on_its_mount) {
      struct stat file {};
      struct statfs mount {};
      return ::stat(on_its_mount.c_str(), &file) == 0 && file.st_dev == device &&
             ::statfs(on_its_mount.c_str(), &mount) == 0 &&
             (mount.f_type == TMPFS_MAGIC || mount.f_type == HUGETLBFS_MAGIC);
    };
    return is_of_a_file() && path != "/dev/zero (deleted)" && path != "/anon_hugepage (deleted)" &&
           !path.starts_with("/memfd:") && !is_in_memory(path) &&
           !is_in_memory(std::filesystem::path(path).parent_path());
  }
};

/// The start of Linux 6.11's `procmap_query`, which older headers lack. The kernel goes by `size`.
struct Query {
  static constexpr std::uint64_t kReadable = 1;
  static constexpr std::uint64_t kWritable = 2;
  static constexpr std::uint64_t kShared = 8;
  static constexpr std::uint64_t kCoveringOrNext = 0x10;
  static constexpr unsigned long kRequest = _IOC(_IOC_READ | _IOC_WRITE, 'f', 17, 104);

  std::uint64_t size = sizeof(Query);
  std::uint64_t query_flags = kCoveringOrNext;
  std::uint64_t address = 0;
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  std::uint64_t flags = 0;
  std::uint64_t page_bytes = 0;
  std::uint64_t offset = 0;
  std::uint64_t inode = 0;
  std::uint32_t device_major = 0;
  std::uint32_t device_minor = 0;
  std::uint32_t name_bytes = 0;
  std::uint32_t build_id_bytes = 0;
  std::uint64_t name_address = 0;
};

/// "7f5c1000-7f5c3000 rw-s 00002000 00:01 1027   /path".
std::optional<Mapping> parse(std::string_view line, bool wants_files) {
  const std::size_t dash = line.find('-');
  const std::size_t space = line.find(' ');
  if (dash >= space || space >= line.size() || line.size() - space < 3) return std::nullopt;
  Mapping mapping{.readable = line[space + 1] == 'r', .writable = line[space + 2] == 'w'};
  std::from_chars(line.data(), &line[dash], mapping.start, 16);
  std::from_chars(&line[dash + 1], &line[space], mapping.end, 16);
  mapping.shared = line.substr(space + 1, 4).ends_with('s');
  if (wants_files && mapping.shared) {
    std::istringstream rest{std::string(line.substr(space))};
    rest.imbue(std::locale::classic());
    unsigned device_major = 0;
    unsigned device_minor = 0;
    rest.ignore(5) >> std::hex >> mapping.offset >> device_major;
    rest.ignore() >> device_minor >> std::dec >> mapping.inode >> std::ws;
    std::getline(rest, mapping.path);
    mapping.device = makedev(device_major, device_minor);
  }
  return mapping;
}

bool has_hole(std::uint64_t start, std::uint64_t end) {
  start -= start % static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
  // With MS_ASYNC it does nothing but look. NOLINTNEXTLINE(performance-no-int-to-ptr)
  return ::msync(reinterpret_cast<void*>(start), end - start, MS_ASYNC) != 0 && errno == ENOMEM;
}

}  // namespace

/// Takes mappings in the order of their addresses. `weakest` speaks for all the range below `next`.
class MemoryMap::Survey {
 public:
  std::uint64_t next;
  std::uint64_t end;
  Protection weakest = Protection::writable;
  std::vector<SharedFile>* files = nullptr;
  Backing* backing = nullptr;  // Only with `files`.

  [[nodiscard]] bool finished() const { return next >= end || weakest == Protection::unmapped; }

  void take(const Mapping& mapping) {
    if (finished() || mapping.end <= next) return;
    if (mapping.start > next) weakest = Protection::unmapped;
    if (!mapping.readable) weakest = std::min(weakest, Protection::unreadable);
    if (!mapping.writable) weakest = std::min(weakest, Protection::read_only);
    if (files != nullptr && mapping.start <= next && mapping.path.starts_with('/')) {
      const auto [device, inode] = mapping.identity();
      files->push_back({next, std::min(end, mapping.end), device, inode,
                        mapping.offset + (next - mapping.start)});
    }
    if (backing != nullptr && mapping.start <= next) {
      backing->is_private |= !mapping.shared;
      backing->is_on_disk |= mapping.is_on_disk();
    }
    next = mapping.end;
  }
};

MemoryMap::MemoryMap(const std::filesystem::path& maps)
    : maps_(::open(maps.c_str(), O_RDONLY | O_CLOEXEC)) {}

Protection MemoryMap::weakest(Bytes memory) const {
  const auto start = reinterpret_cast<std::uintptr_t>(memory.data());
  if (memory.size() > UINTPTR_MAX - start) return Protection::unmapped;
  Survey survey{.next = start, .end = start + memory.size()};
  if (ask_any_thread(survey)) {
    return survey.finished() ? survey.weakest : Protection::unmapped;
  }
  return has_hole(survey.next, survey.end) ? Protection::unmapped : survey.weakest;
}

std::vector<SharedFile> MemoryMap::shared_files(Bytes memory) const {
  const auto start = reinterpret_cast<std::uintptr_t>(memory.data());
  std::vector<SharedFile> files;
  Survey survey{.next = start, .end = start + memory.size(), .files = &files};
  std::ignore = ask_any_thread(survey);
  return files;
}

Backing MemoryMap::backing(Bytes memory) const {
  const auto start = reinterpret_cast<std::uintptr_t>(memory.data());
  std::vector<SharedFile> files;
  Backing backing;
  Survey survey{.next = start, .end = start + memory.size(), .files = &files, .backing = &backing};
  return ask_any_thread(survey) ? backing : Backing{.is_private = true, .is_on_disk = true};
}

// The process's list is its main thread's, and is empty if that had left when it was opened.
bool MemoryMap::ask_any_thread(Survey& survey) const {
  return ask(survey) || (of_this_process_ && MemoryMap("/proc/thread-self/maps").ask(survey));
}

// One system call for each mapping in the range, however many others there are.
bool MemoryMap::query(Survey& survey) const {
  while (!survey.finished()) {
    Query query{.address = survey.next};
    if (::ioctl(maps_.get(), Query::kRequest, &query) != 0) return errno == ENOENT;
    Mapping mapping{.start = query.start,
                    .end = query.end,
                    .readable = (query.flags & Query::kReadable) != 0,
                    .writable = (query.flags & Query::kWritable) != 0,
                    .shared = (query.flags & Query::kShared) != 0};
    if (survey.files != nullptr && mapping.shared) {
      std::array<char, PATH_MAX> path{};
      query.name_bytes = path.size();
      query.name_address = reinterpret_cast<std::uintptr_t>(path.data());
      if (::ioctl(maps_.get(), Query::kRequest, &query) != 0) return false;
      mapping.offset = query.offset;
      mapping.device = makedev(query.device_major, query.device_minor);
      mapping.inode = query.inode;
      mapping.path = path.data();
    }
    survey.take(mapping);
  }
  return true;
}

// A line for each mapping below the range's end. No copy is kept, since mprotect() tells nobody.
bool MemoryMap::read(Survey& survey) const {
  const std::lock_guard lock(reading_);
  std::string text;
  for (off_t offset = 0; !survey.finished();) {
    std::array<char, 4096> buffer{};
    const ssize_t count = ::pread(maps_.get(), buffer.data(), buffer.size(), offset);
    if (count <= 0) return count == 0 && offset > 0;
    offset += count;
    text.append(buffer.data(), count);
    std::size_t line = 0;
    for (std::size_t end = 0; (end = text.find('\n', line)) != std::string::npos; line = end + 1) {
      const auto mapping =
          parse(std::string_view(text).substr(line, end - line), survey.files != nullptr);
      if (!mapping) return false;
      survey.take(*mapping);
    }
    text.erase(0, line);
  }
  return true;
}

}  // namespace stile::os
