// The two ends of a bare TCP connection that carries trains. A train is a header and its blocks,
// and the answer to each block is the value that its add fetched. Neither end ever waits.
#pragma once

#include <span>
#include <vector>

#include "bench/fleet/ledger.hpp"
#include "bench/socket.hpp"
#include "stile/completion.hpp"

namespace stile::bench::fleet {

struct TrainHeader {
  RegionKey key{};
  std::uint64_t offset = 0;
  std::uint64_t blocks = 0;
  std::uint64_t block_bytes = 0;
};

class Stream {
 public:
  explicit Stream(Socket socket) : socket_(std::move(socket)) {}
  virtual ~Stream() = default;

  [[nodiscard]] int descriptor() const { return socket_.descriptor(); }

  // Each goes on until the socket would wait, and is false once the connection is of no more use.
  [[nodiscard]] virtual bool write() = 0;
  /// `scratch` holds nothing between calls.
  [[nodiscard]] virtual bool read(std::span<std::byte> scratch) = 0;
  [[nodiscard]] virtual bool has_more_to_write() const = 0;

  bool awaits_room = false;  ///< Whether its poller has been asked to say when it can write.

 private:
  Socket socket_;
};

class OutStream final : public Stream {
 public:
  /// Notes in each train's `connected` when its first byte left.
  OutStream(Socket socket, const Ledger& ledger, std::vector<Completion>& completions)
      : Stream(std::move(socket)), ledger_(ledger), completions_(completions) {}

  void queue(std::uint64_t tag, Departure& departure, RegionKey key,
             std::span<const std::byte> blocks);
  /// Gives every block that has had no answer its completion.
  void fail();

  [[nodiscard]] bool write() override;
  [[nodiscard]] bool read(std::span<std::byte> scratch) override;
  [[nodiscard]] bool has_more_to_write() const override { return written_ < trains_.size(); }

 private:
  struct Queued {
    std::uint64_t tag;
    Departure* departure;
    TrainHeader header;
    std::span<const std::byte> blocks;
    std::uint64_t unanswered;
  };

  const Ledger& ledger_;
  std::vector<Completion>& completions_;
  std::vector<Queued> trains_;
  std::size_t written_ = 0;        // Of those trains,
  std::size_t written_bytes_ = 0;  // and of the next.
  std::uint64_t answer_ = 0;
  std::span<std::byte> wanted_ = std::as_writable_bytes(std::span(&answer_, 1));
};

class InStream final : public Stream {
 public:
  /// A train with another key, or that does not fit, ends the connection.
  InStream(Socket socket, RegionKey key, std::span<std::byte> region)
      : Stream(std::move(socket)), key_(key), region_(region) {}

  [[nodiscard]] bool write() override;
  [[nodiscard]] bool read(std::span<std::byte> scratch) override;
  [[nodiscard]] bool has_more_to_write() const override { return !answers_.empty(); }

 private:
  /// Once `wanted_` is full.
  [[nodiscard]] bool go_on();

  const RegionKey key_;
  const std::span<std::byte> region_;
  TrainHeader header_;
  std::uint64_t blocks_begun_ = 0;
  std::span<std::byte> wanted_ = std::as_writable_bytes(std::span(&header_, 1));
  std::vector<std::uint64_t> answers_;
  std::size_t written_bytes_ = 0;  // Of those.
};

}  // namespace stile::bench::fleet
