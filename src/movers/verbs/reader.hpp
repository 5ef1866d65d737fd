// Turns one mover's pulls into READs, a wave at a time, and their completions into ended pulls.
//
// A destination that has not been exposed has no key. Its bytes go by way of a buffer that has.
// A wave that has written to a GPU has landed only once a flush has followed it.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "movers/mover.hpp"
#include "movers/verbs/rail.hpp"
#include "movers/verbs/read_pair.hpp"

namespace stile::movers::verbs {

/// What one mover has of its card's. It gets the last two only if it comes to need them.
struct Equipment {
  std::shared_ptr<Card> card;
  std::unique_ptr<lanes::rdma::LockedPages> buffer;
  std::unique_ptr<ReadPair> loop;
  std::unique_ptr<ReadPair> pair;
};

class Reader {
 public:
  /// One is being read into while the other is being landed.
  static constexpr std::size_t kRooms = 2;
  static constexpr std::size_t kBufferBytes = kRooms * (256 << 10);

  enum class Need : std::uint8_t { nothing, buffer, loop };

  explicit Reader(Rail& rail) : rail_(rail) {}

  void add(PullId id, std::span<const Read> reads, Duration expires);
  /// Of the pulls that have not ended.
  [[nodiscard]] std::size_t open_bytes() const { return open_bytes_; }
  /// It can go no further without that.
  [[nodiscard]] Need need() const { return need_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  /// Null, unless it was the card that failed it.
  [[nodiscard]] const char* cards_complaint() const { return cards_complaint_; }

  /// Takes in completions, posts what there is room for, and gives how many pulls have ended well.
  /// After one has failed, it posts no more.
  [[nodiscard]] std::size_t advance(const Equipment& with, std::span<EndedPull> ended);

  /// Once its queue pair has gone, until it gives true: whatever it wrote to a GPU has arrived.
  [[nodiscard]] bool settle(const Card& card, ReadPair& loop);
  /// It will read no more, and leaves the port's budget.
  void stop();
  /// Once nothing more can land.
  [[nodiscard]] std::size_t fail_all(std::span<EndedPull> ended);

 private:
  struct Job {
    PullId id{};
    std::span<const Read> unposted;
    std::size_t position = 0;  ///< In the first of those.
    Duration expires{};
    std::size_t size_bytes = 0;
  };
  struct Copy {
    Bytes from;
    std::byte* to = nullptr;
  };
  /// Reads of one job's, of which only the last is signalled.
  struct Wave {
    std::size_t reads = 0;
    std::size_t size_bytes = 0;
    std::vector<Copy> copies;
    std::optional<Flush> flush;
    bool is_last = false;
  };

  /// How many signalled reads have, or nothing if any has failed.
  [[nodiscard]] std::optional<std::size_t> completed(ReadPair& pair);
  [[nodiscard]] bool collect(const Equipment& with);
  [[nodiscard]] bool post_flush(const Card& card, ReadPair& loop, const Wave& wave);
  [[nodiscard]] bool land_wave();
  [[nodiscard]] bool post_wave(const Equipment& with);
  /// Where the card is to put as much of `to` as can go in this wave. Nothing, if it never can.
  [[nodiscard]] std::optional<ibv_sge> place(const Equipment& with, const Place& whole,
                                             MutableBytes to, Wave& wave, MutableBytes& room);
  [[nodiscard]] EndedPull end_job(bool ok);
  void set_reading(bool is_reading);

  Rail& rail_;
  std::deque<Job> jobs_;
  std::size_t posted_jobs_ = 0;  // Those at the front have no read left to post.
  std::size_t landed_jobs_ = 0;  // And these are whole.
  std::deque<Wave> waves_;
  std::size_t read_waves_ = 0;  // Those at the front have completed, and any flush is posted.
  std::size_t reads_ = 0;       // Of all the waves.
  std::size_t flushes_posted_ = 0;
  std::size_t flushes_done_ = 0;  // Neither counts those of waves that have landed.
  std::size_t rooms_taken_ = 0;
  std::size_t rooms_freed_ = 0;  // Both ever.
  std::size_t open_bytes_ = 0;
  const char* cards_complaint_ = nullptr;
  Need need_ = Need::nothing;
  bool is_reading_ = false;
  bool has_failed_ = false;
};

}  // namespace stile::movers::verbs
