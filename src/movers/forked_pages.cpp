#include "movers/forked_pages.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <pthread.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <new>
#include <sstream>

#include "values/check.hpp"

namespace stile::movers {
namespace {

std::atomic<std::uint32_t> fork_count{0};

[[gnu::constructor(101)]] void count_forks() {
  const auto count = [] { ++fork_count; };
  STILE_CHECK(::pthread_atfork(nullptr, count, count) == 0);
}

// The flags are the seventh field after the name (proc_pid_stat(5)).
bool was_forked() {
  constexpr unsigned long kForkedWithNoExec = 0x40;
  const std::string stat = os::read_small_file("/proc/self/stat", 4096).value_or("");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  fields.imbue(std::locale::classic());
  std::string skipped;
  for (int field = 0; field < 6; ++field) fields >> skipped;
  unsigned long flags = 0;
  return fields >> flags && (flags & kForkedWithNoExec) != 0;
}

bool has_children() {
  siginfo_t any{};
  return ::waitid(P_ALL, 0, &any, WEXITED | WNOHANG | WNOWAIT) == 0;
}

}  // namespace

std::uint32_t count_of_forks() {
  return fork_count.load(std::memory_order_relaxed);
}

void note_earlier_forks() {
  if (fork_count == 0 && (has_children() || was_forked())) ++fork_count;
}

os::File open_in_proc(pid_t pid, const char* name) {
  std::array<char, 64> path{};
  fmt::format_to_n(path.data(), path.size() - 1, "/proc/{}/{}", pid, name);
  return os::File::closed_on_fork([&] { return ::open(path.data(), O_RDONLY | O_CLOEXEC); });
}

bool ForkedPages::has_any(pid_t pid, std::uint32_t forks, std::span<const iovec> sources) noexcept {
  if (forks == 0) return false;
  const auto page_bytes = static_cast<std::uint64_t>(::getpagesize());
  os::File page_map;
  for (const iovec& source : sources) {
    const auto start = std::bit_cast<std::uint64_t>(source.iov_base);
    std::uint64_t page = start / page_bytes;
    const std::uint64_t end = page + (start % page_bytes + source.iov_len - 1) / page_bytes + 1;
    while (page < end) {
      const std::uint64_t chunk = page / kPagesInAChunk;
      const std::uint64_t count = std::min(end, (chunk + 1) * kPagesInAChunk) - page;
      const Pages pages = ~Pages() >> (kPagesInAChunk - count) << page % kPagesInAChunk;
      page += count;
      if (are_unshared(forks, chunk, pages)) continue;
      if (!page_map) page_map = open_in_proc(pid, "pagemap");
      const Pages shared = look_up(page_map, chunk);
      remember(forks, chunk, shared);
      if ((shared & pages).any()) return true;
    }
  }
  return false;
}

// Linux's Documentation/admin-guide/mm/pagemap.rst has the bits.
ForkedPages::Pages ForkedPages::look_up(const os::File& page_map, std::uint64_t chunk) {
  constexpr std::uint64_t kPresentOrSwapped = 3ULL << 62U;
  constexpr std::uint64_t kOfAFileOrExclusive = 1ULL << 61U | 1ULL << 56U;
  std::array<std::uint64_t, kPagesInAChunk> entries{};
  std::ignore = ::pread(page_map.get(), entries.data(), sizeof entries,
                        static_cast<off_t>(chunk * sizeof entries));
  Pages shared;
  for (std::size_t page = 0; const std::uint64_t entry : entries)
    shared[page++] = (entry & kPresentOrSwapped) != 0 && (entry & kOfAFileOrExclusive) == 0;
  return shared;
}

bool ForkedPages::are_unshared(std::uint32_t forks, std::uint64_t chunk, const Pages& pages) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(forks_, forks) != forks) shared_.clear();
  const auto found = shared_.find(chunk);
  return found != shared_.end() && (found->second & pages).none();
}

void ForkedPages::remember(std::uint32_t forks, std::uint64_t chunk, const Pages& shared) noexcept
    try {
  constexpr std::size_t kMostChunks = 64 << 10;
  const std::lock_guard lock(mutex_);
  if (shared_.size() >= kMostChunks) shared_.clear();
  if (forks == forks_) shared_[chunk] = shared;
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): it only looks again.
}

}  // namespace stile::movers
