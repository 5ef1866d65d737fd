// When one end of a train tells its node of it. The node's line is shared by all its peers, so
// that is when the train begins or ends, and in between only often enough to count as moving.
#pragma once

#include <optional>
#include <utility>

#include "protocol/turns.hpp"

namespace stile::protocol {

class TrainNews {
 public:
  void describe(std::uint64_t unsent_bytes, Instant since) {
    due_ |= (unsent_bytes == 0) != (train_.unsent_bytes == 0);
    train_.unsent_bytes = unsent_bytes;
    train_.since = since;
  }
  void end() { describe(0, {}); }
  void set_held_elsewhere(bool held) {
    due_ |= std::exchange(train_.held_elsewhere, held) != held && runs();
  }
  [[nodiscard]] const Train& train() const { return train_; }
  [[nodiscard]] bool runs() const { return train_.unsent_bytes > 0; }

  void note_moved(std::size_t bytes, Instant now) {
    if (!runs() || bytes == 0) return;
    train_.moved_bytes += bytes;
    if (now < told_at_ + kLapse / 16) return;
    told_at_ = now;
    due_ = true;
  }

  [[nodiscard]] std::optional<Train> poll() {
    if (!std::exchange(due_, false)) return std::nullopt;
    const Train news = train_;
    train_.moved_bytes = 0;
    return news;
  }

 private:
  Train train_;
  Instant told_at_{};
  bool due_ = false;
};

}  // namespace stile::protocol
