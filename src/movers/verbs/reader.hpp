// Turns one mover's pulls into READs, a wave at a time, and their completions into ended pulls.
//
// A destination that has not been exposed has no key. Its bytes go by way of a buffer that has.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "movers/mover.hpp"
#include "movers/verbs/rail.hpp"
#include "movers/verbs/read_pair.hpp"

namespace stile::movers::verbs {

class Reader {
 public:
  /// One is being read while the last is being landed.
  static constexpr std::size_t kWaves = 2;
  static constexpr std::size_t kBufferBytes = kWaves * (256 << 10);

  explicit Reader(const Rail& rail) : rail_(rail) {}

  void add(PullId id, std::span<const Read> reads, Duration expires);
  /// Of the pulls that have not ended.
  [[nodiscard]] std::size_t open_bytes() const { return open_bytes_; }
  /// It can go no further without a buffer of kBufferBytes.
  [[nodiscard]] bool wants_a_buffer() const { return wants_a_buffer_; }

  /// Takes in completions, posts what there is room for, and gives how many pulls have ended.
  /// After one has failed, so does every other. `buffer` may be null.
  [[nodiscard]] std::size_t advance(ReadPair& pair, const lanes::rdma::LockedPages* buffer,
                                    std::span<EndedPull> ended);
  /// No read is under way any more, and none is to be.
  [[nodiscard]] std::size_t fail_all(std::span<EndedPull> ended);
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  struct Job {
    PullId id{};
    std::span<const Read> unposted;
    std::size_t position = 0;  ///< In the first of those.
    Duration expires{};
    std::size_t size_bytes = 0;
  };
  struct Landing {
    Bytes from;
    std::byte* to = nullptr;
  };
  /// Reads of one job's, of which only the last is signalled.
  struct Wave {
    std::vector<Landing> landings;
    bool is_last = false;
  };

  [[nodiscard]] bool post_wave(ReadPair& pair, const lanes::rdma::LockedPages* buffer);
  [[nodiscard]] bool land_wave();
  [[nodiscard]] EndedPull end_job(bool ok);

  const Rail& rail_;
  std::deque<Job> jobs_;
  std::size_t posted_jobs_ = 0;  // Those at the front have no read left to post.
  std::size_t landed_jobs_ = 0;  // And these are whole.
  std::deque<Wave> waves_;
  std::size_t waves_posted_ = 0;  // Ever.
  std::size_t open_bytes_ = 0;
  bool wants_a_buffer_ = false;
  bool has_failed_ = false;
};

}  // namespace stile::movers::verbs
