// How far a channel's bytes have got. Its stream begins after the hello.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "values/time.hpp"

namespace stile::protocol {

class StreamProgress {
 public:
  [[nodiscard]] std::uint64_t composed_bytes() const { return composed_bytes_; }
  [[nodiscard]] std::uint64_t written_bytes() const { return written_bytes_; }
  [[nodiscard]] Instant written_at() const { return written_at_; }
  /// By reports and acknowledgements.
  [[nodiscard]] std::uint64_t arrived_bytes() const { return arrived_bytes_; }
  /// By the last report.
  [[nodiscard]] std::uint64_t reported_bytes() const { return reported_bytes_; }
  /// That report fell short of what was due.
  [[nodiscard]] bool is_behind() const { return overdue_bytes_ > 0; }
  /// How far it should have been, or zero if it was.
  [[nodiscard]] std::uint64_t overdue_bytes() const { return overdue_bytes_; }

  void note_composed(std::uint64_t end_bytes) { composed_bytes_ = end_bytes; }
  void note_write(std::size_t count, Instant now) {
    written_bytes_ += count;
    written_at_ = now;
  }
  void note_arrived(std::uint64_t end_bytes) {
    arrived_bytes_ = std::max(arrived_bytes_, end_bytes);
  }
  /// The target may say anything. Gives how much has been delivered since its last report.
  [[nodiscard]] std::size_t note_report(std::uint64_t end_bytes) {
    end_bytes = std::clamp(end_bytes, reported_bytes_, composed_bytes_);
    return end_bytes - std::exchange(reported_bytes_, end_bytes);
  }
  void note_overdue(std::uint64_t end_bytes) { overdue_bytes_ = end_bytes; }

 private:
  std::uint64_t composed_bytes_ = 0;
  std::uint64_t written_bytes_ = 0;
  std::uint64_t arrived_bytes_ = 0;
  std::uint64_t reported_bytes_ = 0;
  std::uint64_t overdue_bytes_ = 0;
  Instant written_at_{};
};

}  // namespace stile::protocol
