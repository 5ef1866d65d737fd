// When an InboxServer's blocks get their checksums (journal/checksums-in-the-inbox-file.md).
#pragma once

#include <atomic>

#include "control/inbox/slots_file.hpp"
#include "os/file.hpp"

namespace stile::control {

/// A block gets its checksum before its sender is answered. But that pass holds up the sender, and
/// is wasted on a block that is taken at once. So while programs keep up, a long block's is put
/// off, and the server's thread works it out if the block is still there a moment later.
class Checksummer {
 public:
  explicit Checksummer(const SlotsFile& file);

  // For I/O threads, in place of the file's own.
  [[nodiscard]] std::optional<std::uint64_t> checksum(Bytes block) const noexcept;
  [[nodiscard]] bool add(const handoff::Arrival& arrival);

  // For the server's thread. So many of the oldest blocks are known to have been `taken`.
  void handle_request(std::uint64_t taken);
  /// A descriptor to poll, or -1 if none could be had.
  [[nodiscard]] int alarm() const { return timer_.get(); }
  void handle_alarm(std::uint64_t taken);
  /// After the last add().
  void finish(std::uint64_t taken) const;

 private:
  void set_alarm(Duration after) const;

  const SlotsFile& file_;
  const os::File timer_;
  std::atomic<Instant> keeping_up_until_{};
  std::atomic<bool> is_alarm_set_{false};

  // Ordinals.
  std::uint64_t next_ = 0;          // No earlier block lacks its checksum.
  std::uint64_t due_below_ = 0;     // These had arrived when the alarm was last set for a moment.
  std::uint64_t behind_until_ = 0;  // Programs do not keep up before they have taken these.
};

}  // namespace stile::control
