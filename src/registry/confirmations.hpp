// When etcd last confirmed the holder of each name that a sender uses.
//
// A thread asks once in each renewal interval, in one small request however many names there are:
// while the prefix's edition stays the same, no claim has been written. Any thread may use it.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "registry/holding.hpp"

namespace stile::registry {

class Confirmations {
 public:
  /// Throws std::system_error if it cannot start its thread. A confirmation lasts for `length`.
  Confirmations(std::shared_ptr<Etcd> etcd, std::string prefix, std::chrono::nanoseconds length,
                std::chrono::nanoseconds interval);
  Confirmations(const Confirmations&) = delete;
  Confirmations& operator=(const Confirmations&) = delete;
  ~Confirmations();

  /// Etcd has shown this claim to a request that was sent at `asked_at`, by os::boot_time().
  void add(std::string_view name, const Claim& claim, std::chrono::nanoseconds asked_at);
  /// The holder's clock showed `reading` at some time since `asked_at`. If it has gained on ours,
  /// ours may have stood still, as a paused virtual machine's does. That counts as time gone by.
  void compare_clocks(std::string_view name, RegionKey standing, std::chrono::nanoseconds reading,
                      std::chrono::nanoseconds asked_at);
  [[nodiscard]] bool covers(std::string_view name, RegionKey standing) const;
  void stop();

 private:
  /// The holder's clock against ours.
  struct Lead {
    std::chrono::nanoseconds most = std::chrono::nanoseconds::max();
    std::chrono::nanoseconds noticed_at{};  ///< Of its latest gain.
    std::chrono::nanoseconds gained{};      ///< It counts against a confirmation from before that.
  };
  struct Confirmation {
    Claim claim;
    std::chrono::nanoseconds asked_at{};
    std::string edition{};  ///< As it was before the thread last read the name's keys, if it has.
    bool is_held = true;    ///< By the claim, in that edition.
    Lead lead{};
  };

  void run();
  void confirm_all();

  const std::shared_ptr<Etcd> etcd_;
  const std::string prefix_;
  const std::chrono::nanoseconds length_;
  const std::chrono::nanoseconds interval_;
  mutable std::mutex mutex_;
  std::map<std::string, Confirmation, std::less<>> by_name_;
  std::stop_source stop_;
  std::once_flag stopped_;
  std::thread thread_;
};

}  // namespace stile::registry
