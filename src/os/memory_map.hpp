// What this process may do with a range of its own memory, learned without touching it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>
#include <vector>

#include "os/file.hpp"
#include "values/bytes.hpp"

namespace stile::os {

/// Each allows less than the next.
enum class Protection : std::uint8_t { unmapped, unreadable, read_only, writable };

/// Addresses at which stores go to a file, from `offset` on. Shared anonymous memory has one too.
struct SharedFile {
  /// Values of `device`, with which `inode` is the number of a System V segment, or of a device.
  static constexpr std::uint64_t kOfSegments = UINT64_MAX;
  static constexpr std::uint64_t kOfDevices = UINT64_MAX - 1;

  std::uint64_t start = 0;
  std::uint64_t end = 0;
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::uint64_t offset = 0;
};

/// Each is true if it holds of any page of a range.
struct Backing {
  bool is_private = false;
  bool is_on_disk = false;  ///< Stores to it have to be written back to a file.
};

/// Any thread may use it. It keeps the file open, so that it still works when the process has
/// run out of descriptors.
class MemoryMap {
 public:
  MemoryMap() : MemoryMap("/proc/self/maps") { of_this_process_ = true; }
  explicit MemoryMap(const std::filesystem::path& maps);

  /// That of the page which allows least. Without /proc only holes can be found, and
  /// whatever is mapped is taken to be writable.
  [[nodiscard]] Protection weakest(Bytes memory) const;
  /// Devices and System V segments too. So equal numbers do not prove the same bytes: a driver may
  /// ignore offsets, and namespaces number their segments alike. None without /proc.
  [[nodiscard]] std::vector<SharedFile> shared_files(Bytes memory) const;
  /// Without /proc, both are taken to hold.
  [[nodiscard]] Backing backing(Bytes memory) const;

 private:
  class Survey;

  // Each is false if the system gave no answer.
  [[nodiscard]] bool ask_any_thread(Survey& survey) const;
  [[nodiscard]] bool ask(Survey& survey) const { return query(survey) || read(survey); }
  [[nodiscard]] bool query(Survey& survey) const;
  [[nodiscard]] bool read(Survey& survey) const;

  const File maps_;
  bool of_this_process_ = false;
  mutable std::mutex reading_;  // The kernel keeps one position in the list for each open file.
};

}  // namespace stile::os
