// One lane's RDMA device, as its movers share it: the memory that has been exposed to it, and a
// thread for the calls that may block. A port that is dead holds up no other lane's.
#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <thread>

#include "lanes/rdma/device.hpp"
#include "values/bytes.hpp"

namespace stile::movers::verbs {

/// Any thread may use it.
class Rail {
 public:
  class Chore {
   public:
    virtual ~Chore() = default;
    /// On the rail's thread.
    virtual void run() noexcept = 0;
  };
  /// Made beforehand, so that to close a mover takes no memory.
  using Chores = std::list<std::shared_ptr<Chore>>;

  struct Keys {
    std::uint32_t local = 0;
    std::optional<std::uint32_t> remote;  ///< If peers may read it.
  };
  struct Exposed {
    std::uintptr_t end = 0;
    lanes::rdma::Owned<ibv_mr> memory;
    bool readable = false;
  };
  using Exposures = std::multimap<std::uintptr_t, Exposed>;

  [[nodiscard]] static Result<std::shared_ptr<Rail>> open(const lanes::rdma::DeviceName& name,
                                                          const SocketAddress& local,
                                                          std::size_t most_pairs);
  Rail(std::shared_ptr<lanes::rdma::Device> device, lanes::rdma::DeviceName name,
       const SocketAddress& local, std::size_t most_pairs);
  Rail(const Rail&) = delete;
  Rail& operator=(const Rail&) = delete;
  /// It first finishes its chores.
  ~Rail();

  /// Pins it, which takes a while.
  [[nodiscard]] Result<Exposures::iterator> expose(MutableBytes memory, bool readable);
  /// Reads under its keys fail once this has returned.
  void withdraw(Exposures::iterator exposure) noexcept;
  /// Those of an exposure that has all of it, and a readable one if there is any. No system call.
  [[nodiscard]] std::optional<Keys> keys_for(Bytes memory) const;

  /// Takes the first of them. Those that are `urgent` go ahead: destroy before creating.
  void post(Chores& chores, bool urgent) noexcept;

  // For chores.
  [[nodiscard]] lanes::rdma::Device& device() const { return *device_; }
  [[nodiscard]] std::optional<lanes::rdma::Attachment> attachment() const;
  [[nodiscard]] bool claim_pair() { return pairs_ < most_pairs_ && ++pairs_ > 0; }
  void release_pair() { --pairs_; }

 private:
  void serve();

  const std::shared_ptr<lanes::rdma::Device> device_;
  const lanes::rdma::DeviceName name_;
  const SocketAddress local_;
  const std::size_t most_pairs_;
  std::size_t pairs_ = 0;

  mutable std::shared_mutex exposures_mutex_;
  Exposures exposures_;
  std::size_t longest_bytes_ = 0;  // Ever. A search need look no further back.

  std::mutex mutex_;
  std::condition_variable posted_;
  Chores chores_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace stile::movers::verbs
