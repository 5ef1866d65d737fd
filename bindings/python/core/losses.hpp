// The failures of one outbox's blocks, from when they are noticed until a caller is told.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "stile/error.hpp"

namespace stile::python {

/// A flush that has begun.
struct Flush {
  std::uint64_t count = 0;     ///< It speaks for so many of the oldest blocks.
  std::optional<Error> error;  ///< Of the oldest of those that nobody had heard of when it began.
  std::uint64_t failed = 0;    ///< That block's number.
};

/// Blocks go by their numbers: how many were sent before each. A flush gets its error as soon as
/// both exist, so nothing that another caller hears later can make it a success.
class Losses {
 public:
  void add(std::uint64_t number, const Error& error);
  /// Its Delivery has raised it, or was cancelled.
  void hear(std::uint64_t number) { erase(number, number + 1); }
  /// Its Delivery is gone.
  void orphan(std::uint64_t number) noexcept;

  [[nodiscard]] std::shared_ptr<Flush> begin_flush(std::uint64_t count);
  /// It speaks for all its blocks. A later block's failure is for a later flush.
  void end_flush(const Flush& flush) { erase(0, flush.count); }

  [[nodiscard]] std::size_t unlogged() const { return unlogged_.size(); }
  [[nodiscard]] bool has_unlogged_orphan() const { return unlogged_orphans_ > 0; }
  [[nodiscard]] const Error& first_unlogged() const { return unlogged_.begin()->second.error; }
  /// A line in the log does not make the next flush a success.
  void mark_logged();

 private:
  struct Entry {
    Error error;
    bool is_orphan = false;
  };
  using Entries = std::map<std::uint64_t, Entry>;

  void erase(std::uint64_t from, std::uint64_t to);
  void thin_logged_orphans() noexcept;

  Entries unlogged_;
  std::size_t unlogged_orphans_ = 0;
  Entries logged_;          // Each still has its Delivery.
  Entries logged_orphans_;  // Only those that a later flush may have to raise.
  std::vector<std::weak_ptr<Flush>> flushes_;
};

}  // namespace stile::python
