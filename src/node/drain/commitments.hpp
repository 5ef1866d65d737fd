// Work that a layer has accepted and will issue in several steps: a fetch of weights, a queued
// message, a batch that has yet to learn its keys. A drain waits for it, and lets its steps pass.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "node/drain/leaving.hpp"
#include "stile/address.hpp"
#include "stile/error.hpp"
#include "stile/process_local.hpp"

namespace stile {
class Node;
}

namespace stile::node {

/// While one exists, what its thread issues is a step of accepted work, which no drain refuses.
class AcceptedStep {
 public:
  AcceptedStep();
  AcceptedStep(const AcceptedStep&) = delete;
  AcceptedStep& operator=(const AcceptedStep&) = delete;
  ~AcceptedStep();

  [[nodiscard]] static bool is_under_way();
};

/// What a layer does of its own accord, such as looking for a dead peer's return. No user waits for
/// it, so a drain does not either.
class Chore {
 public:
  /// Cancels what it has under way. A drain calls this again and again, from any thread.
  virtual void drop() = 0;

 protected:
  ~Chore() = default;
};

/// The work lasts until this is reset or destroyed.
using Commitment = std::shared_ptr<const struct Committed>;

/// Any thread may use it, and it may outlive its node. No other lock is taken under its own but
/// that of Leaving.
class Commitments : public std::enable_shared_from_this<Commitments> {
 public:
  /// Work for it may turn out to need any process that has not said farewell before it began.
  static constexpr std::uint64_t kAnyProcess = 0;

  explicit Commitments(std::weak_ptr<Leaving> leaving) : leaving_(std::move(leaving)) {}
  [[nodiscard]] static std::shared_ptr<Commitments> of(const Node& node);

  /// New work, which is refused as by Leaving::admit().
  [[nodiscard]] Result<Commitment> accept(std::uint64_t process, const Address& peer = {});
  /// More of some work that has been accepted, and has not ended.
  [[nodiscard]] Commitment extend(std::uint64_t process);

  /// Whether any work may need that process, or whether this work may.
  [[nodiscard]] bool cover(std::uint64_t process) const;
  [[nodiscard]] bool cover(std::uint64_t process, const Committed& work) const;
  [[nodiscard]] bool empty() const;

  void add_chore(std::weak_ptr<Chore> chore);
  void drop_chores();

  /// From now on no new work is accepted for it.
  void hear_farewell(std::uint64_t process);
  /// Those that have said that they have no work left, in a farewell or a goodbye.
  Leaving finished;

 private:
  friend struct Committed;
  /// For each piece of work for any process, those that have said farewell since it began.
  using Leavers = std::list<std::vector<std::uint64_t>>;

  [[nodiscard]] bool has_left(std::uint64_t process) const;

  const Birth birth_;
  const std::weak_ptr<Leaving> leaving_;
  mutable std::mutex mutex_;
  std::map<std::uint64_t, std::size_t> counts_;  // Of work for one process.
  Leavers leavers_;
  std::vector<std::weak_ptr<Chore>> chores_;
};

}  // namespace stile::node
