// How long a node's transfers took: all of them as a histogram, and the slowest one by one.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "node/outbound/lane_meter.hpp"
#include "stile/snapshot.hpp"
#include "stile/transfers.hpp"
#include "values/time.hpp"

namespace stile::node {

/// TransferStats, in a form that can be copied with no memory.
struct TransferFigures {
  SocketAddress peer;
  bool is_push = true;
  std::optional<Errc> outcome;
  std::uint64_t size_bytes = 0;
  Instant started_at{};
  Duration queued{};
  Duration held{};
  Duration moving{};
  Duration retrying{};
  LaneMeter::Reading sent;

  [[nodiscard]] Duration total() const { return queued + held + moving + retrying; }
  [[nodiscard]] TransferStats with_label(std::string_view label) const;
};

/// Any thread may use it. A transfer that is not among the slowest takes no lock.
class TransferHistory {
 public:
  static constexpr std::size_t kKept = 32;
  static constexpr std::size_t kMinutes = 5;

  /// Ahead of add(), which takes no memory.
  void reserve();
  void add(const TransferFigures& ended, std::string_view label) noexcept;

  [[nodiscard]] WaitHistogram times() const;
  [[nodiscard]] std::vector<TransferStats> slowest(Instant now) const;

  /// Sorts them, the slowest first, and keeps kKept.
  static void keep_slowest(std::vector<TransferStats>& transfers);

 private:
  struct Entry {
    TransferFigures figures;
    std::size_t label_bytes = 0;
    std::array<char, TransferOptions::kMostLabelBytes> label{};
  };
  /// Each has its own slowest, so that those of a bad minute do not hide the next ones for ever.
  struct Minute {
    std::int64_t number = -1;
    std::size_t count = 0;
    std::array<Entry, kKept> entries;
  };

  std::array<std::atomic<std::uint64_t>, WaitHistogram::kBoundsUs.size() + 1> counts_{};
  std::atomic<std::uint64_t> total_us_{0};
  std::atomic<bool> is_reserved_{false};
  // Until then, only a transfer that took longer than this gets a place.
  std::atomic<Instant> full_until_{};
  std::atomic<Duration> least_kept_{};
  mutable std::mutex mutex_;
  std::vector<Minute> minutes_;
};

}  // namespace stile::node
