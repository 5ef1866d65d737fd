// A port that stands for another, as behind NAT. The node behind it is not told.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "lanes/socket.hpp"

namespace stile::test {

/// For small exchanges: while a socket is full, its one thread passes nothing else on.
class Forwarder {
 public:
  /// Bytes on their way through, which may be changed.
  struct Passage {
    std::uint64_t connection;  ///< Counted from 0.
    bool outward;              ///< From the dialler.
    std::uint64_t offset;      ///< In that direction's stream.
    stile::MutableBytes bytes;
    std::optional<std::vector<std::byte>>& instead;  ///< If set, it goes on in their place.
  };
  using Tamper = std::function<void(const Passage&)>;

  static constexpr std::size_t kLongestPassageBytes = 16 << 10;

  explicit Forwarder(const SocketAddress& to, Tamper tamper = {},
                     std::size_t passage_bytes = kLongestPassageBytes);

  [[nodiscard]] SocketAddress front() const { return listener_.local_address(); }
  [[nodiscard]] bool has_ended(std::uint64_t connection) const;
  /// For the connections that are made from now on.
  void lead_to(const SocketAddress& to);

 private:
  struct Joint;

  void run(const std::stop_token& stop);
  [[nodiscard]] SocketAddress destination() const;
  [[nodiscard]] bool pass_on(Joint& joint, bool outward, const std::stop_token& stop) const;

  lanes::Socket listener_;
  const Tamper tamper_;
  const std::size_t passage_bytes_;
  mutable std::mutex mutex_;
  SocketAddress to_;
  std::set<std::uint64_t> ended_;
  std::jthread thread_;
};

}  // namespace stile::test
