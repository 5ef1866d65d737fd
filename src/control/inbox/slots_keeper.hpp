// A running server's side of its SlotsFile (journal/checksums-in-the-inbox-file.md).
#pragma once

#include <array>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "control/inbox/slots_file.hpp"

namespace stile::control {

/// Anybody may damage or remove the file, so the server believes none of it that it knows itself.
/// It puts that right. Only a block's state is not its own, since programs write those. If one
/// makes no sense, or the file has gone, it confirms no more blocks.
class SlotsKeeper {
 public:
  using Report = std::function<void(std::string_view)>;

  /// The file is new, and has those blocks.
  SlotsKeeper(const SlotsFile& file, const std::vector<handoff::Arrival>& inherited, Report report);

  /// For any thread. If it throws bad_alloc, nothing has changed. False unless the block is where
  /// the next server will find it.
  [[nodiscard]] bool add(handoff::Arrival block);

  // The rest is for the server's thread.

  /// Programs are numbered from 1.
  [[nodiscard]] std::uint64_t number_a_program();
  /// The program that has taken the oldest block of which that has not been said yet. If none has,
  /// this is 0, and the file is fit for a program to take the next.
  [[nodiscard]] std::uint64_t next_taker();
  /// Now and then. Reports what has happened to the file.
  void inspect(bool has_programs);
  /// After the last add(). No block can be taken any more. Removes the file, unless one waits.
  void retire();

 private:
  /// The region's label, and then the header.
  using Frame = std::array<std::uint64_t, 18>;

  // These need the lock. Those that touch the file also need os::try_access().
  [[nodiscard]] const handoff::Arrival& block_at(std::uint64_t ordinal) const;
  [[nodiscard]] std::uint64_t& frame_word(std::size_t index) const;
  [[nodiscard]] std::uint64_t& known(std::size_t offset_in_header);
  [[nodiscard]] bool is_in_order(std::uint64_t ordinal) const;
  [[nodiscard]] std::uint64_t taker_of_oldest();
  void mend_frame();
  void mend_record(std::uint64_t ordinal);
  [[nodiscard]] bool close();

  void rescue();
  void report_damage();

  const SlotsFile& file_;
  const Report report_;
  std::mutex mutex_;
  Frame frame_{};
  std::vector<handoff::Arrival> blocks_;  // By their ordinals, modulo the number of slots.
  std::uint64_t arrived_ = 0;
  std::uint64_t settled_ = 0;  // So many are known to have been taken.
  std::uint64_t programs_ = 0;
  bool is_closed_ = false;

  bool is_in_doubt_ = false;  // The state of the oldest block makes no sense.
  bool has_mended_ = false;   // Since the last report.
  bool has_reported_doubt_ = false;
  bool has_reported_removal_ = false;
  bool has_tried_rescue_ = false;
  bool is_rescued_ = false;
};

}  // namespace stile::control
