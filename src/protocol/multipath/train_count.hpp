// How many of a node's endpoints have a backlog, so that each can tell whether it has company.
#pragma once

#include <atomic>
#include <utility>

namespace stile::protocol {

class TrainCount {
 public:
  /// One endpoint's part in the count, under that endpoint's lock.
  class Entry {
   public:
    explicit Entry(TrainCount& count) : trains_(count.trains_) {}
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { set(false); }

    void set(bool has_backlog) {
      if (std::exchange(counted_, has_backlog) == has_backlog) return;
      trains_.fetch_add(has_backlog ? 1 : -1, std::memory_order_relaxed);
    }
    [[nodiscard]] bool has_company() const {
      return trains_.load(std::memory_order_relaxed) > (counted_ ? 1 : 0);
    }

   private:
    std::atomic<int>& trains_;
    bool counted_ = false;
  };

 private:
  std::atomic<int> trains_{0};
};

}  // namespace stile::protocol
