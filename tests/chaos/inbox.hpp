// The target's end of one train: a region, and a thread that checks each block at the moment
// when the counter announces it.
#pragma once

#include <functional>
#include <optional>
#include <thread>
#include <vector>

#include "chaos/host.hpp"
#include "chaos/train.hpp"

namespace stile::test {

class Inbox {
 public:
  explicit Inbox(const Train& train) : handoffs_(train.handoffs), memory_(train.size_bytes) {}

  /// False if the node has gone. The watching thread tells `announced` each count that it sees.
  [[nodiscard]] bool open(Host& target, std::function<void(std::uint64_t)> announced);
  [[nodiscard]] RemoteAddress at(std::size_t offset) const { return handle_.at(offset); }
  [[nodiscard]] std::uint64_t word(std::size_t offset) const;

  void revoke() { region_->revoke(); }

  /// For when nothing more may land: checks what has, wipes it, and returns the counter.
  std::uint64_t settle();
  /// Any time after that.
  void expect_no_late_write();

 private:
  void watch(const std::stop_token& stop, const std::function<void(std::uint64_t)>& announced);
  void consume(const Handoff& handoff);
  [[nodiscard]] Bytes slot(const Handoff& handoff);

  const std::vector<Handoff> handoffs_;
  std::vector<std::byte> memory_;
  std::optional<Region> region_;
  RegionHandle handle_;
  std::uint64_t consumed_ = 0;  // The watcher's, until it has been joined.
  std::jthread watcher_;
};

}  // namespace stile::test
