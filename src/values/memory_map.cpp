#include "values/memory_map.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <string>

namespace stile::values {
namespace {

struct Mapping {
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  bool readable = false;
  bool writable = false;
};

/// The start of Linux 6.11's `procmap_query`, which older headers lack. The kernel goes by `size`.
struct Query {
  static constexpr std::uint64_t kReadable = 1;
  static constexpr std::uint64_t kWritable = 2;
  static constexpr std::uint64_t kCoveringOrNext = 0x10;
  static constexpr unsigned long kRequest = _IOC(_IOC_READ | _IOC_WRITE, 'f', 17, 104);

  std::uint64_t size = sizeof(Query);
  std::uint64_t query_flags = kCoveringOrNext;
  std::uint64_t address = 0;
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  std::uint64_t flags = 0;
};

/// "7f5c1000-7f5c3000 rw-p ...".
std::optional<Mapping> parse(std::string_view line) {
  const std::size_t dash = line.find('-');
  const std::size_t space = line.find(' ');
  if (dash >= space || space >= line.size() || line.size() - space < 3) return std::nullopt;
  Mapping mapping{.readable = line[space + 1] == 'r', .writable = line[space + 2] == 'w'};
  std::from_chars(line.data(), &line[dash], mapping.start, 16);
  std::from_chars(&line[dash + 1], &line[space], mapping.end, 16);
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

  [[nodiscard]] bool finished() const { return next >= end || weakest == Protection::unmapped; }

  void take(const Mapping& mapping) {
    if (finished() || mapping.end <= next) return;
    if (mapping.start > next) weakest = Protection::unmapped;
    if (!mapping.readable) weakest = std::min(weakest, Protection::unreadable);
    if (!mapping.writable) weakest = std::min(weakest, Protection::read_only);
    next = mapping.end;
  }
};

MemoryMap::MemoryMap(const std::filesystem::path& maps)
    : maps_(::open(maps.c_str(), O_RDONLY | O_CLOEXEC)) {}

Protection MemoryMap::weakest(Bytes memory) const {
  const auto start = reinterpret_cast<std::uintptr_t>(memory.data());
  if (memory.size() > UINTPTR_MAX - start) return Protection::unmapped;
  Survey survey{.next = start, .end = start + memory.size()};
  // The process's list is its main thread's, and is empty if that had left when it was opened.
  if (ask(survey) || (of_this_process_ && MemoryMap("/proc/thread-self/maps").ask(survey))) {
    return survey.finished() ? survey.weakest : Protection::unmapped;
  }
  return has_hole(survey.next, survey.end) ? Protection::unmapped : survey.weakest;
}

// One system call for each mapping in the range, however many others there are.
bool MemoryMap::query(Survey& survey) const {
  while (!survey.finished()) {
    Query query{.address = survey.next};
    if (::ioctl(maps_.get(), Query::kRequest, &query) != 0) return errno == ENOENT;
    survey.take({.start = query.start,
                 .end = query.end,
                 .readable = (query.flags & Query::kReadable) != 0,
                 .writable = (query.flags & Query::kWritable) != 0});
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
      const auto mapping = parse(std::string_view(text).substr(line, end - line));
      if (!mapping) return false;
      survey.take(*mapping);
    }
    text.erase(0, line);
  }
  return true;
}

}  // namespace stile::values
