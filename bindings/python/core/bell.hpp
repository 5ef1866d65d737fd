// Waking event loops, which can watch a descriptor but not a doorbell.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "stile/doorbell.hpp"

namespace stile::python {

/// One eventfd for each event loop that is waiting. They stay the loops'.
class Alarms {
 public:
  /// Makes one that never blocks, for the caller to close.
  [[nodiscard]] static int open();

  void add(int descriptor) { descriptors_.insert(descriptor); }
  void remove(int descriptor) { descriptors_.erase(descriptor); }
  [[nodiscard]] bool empty() const { return descriptors_.empty(); }
  void raise() const;

 private:
  std::set<int> descriptors_;
};

/// A doorbell whose rings also raise alarms. That takes a thread, which starts
/// with the first alarm, and pays the doorbell no attention while there is none.
class Bell {
 public:
  explicit Bell(std::shared_ptr<Doorbell> doorbell) : doorbell_(std::move(doorbell)) {}
  Bell(const Bell&) = delete;
  Bell& operator=(const Bell&) = delete;
  ~Bell();

  [[nodiscard]] Doorbell& doorbell() const { return *doorbell_; }

  /// Every ring from now on raises it, and none does once remove() has returned.
  void add(int alarm);
  void remove(int alarm);

 private:
  void relay();

  const std::shared_ptr<Doorbell> doorbell_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Alarms alarms_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace stile::python
