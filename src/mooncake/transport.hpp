// How an engine's questions and transfers get to a process. Any thread may use it.
#pragma once

#include <atomic>
#include <shared_mutex>
#include <span>
#include <vector>

#include "mooncake/peer_records.hpp"
#include "mooncake/request.hpp"
#include "mooncake/steps.hpp"
#include "mooncake/tuning.hpp"
#include "node/drain/commitments.hpp"

namespace stile::mooncake {

/// A short read of what a peer tells of itself. One procedure uses it.
class Question {
 public:
  struct Part {
    RegionKey key;
    std::uint64_t offset;
    std::size_t size_bytes;
  };

  /// The parts one after another, once it is done.
  [[nodiscard]] Result<std::span<const std::byte>> answer(const Tuning& tuning);

  Request request{Request::Kind::question};
  Duration asked_at{};  ///< By boot_time(), as name leases are.
  Duration asked_at_unslewed{};

 private:
  friend class Transport;

  RegionKey first_key_{};
  std::vector<std::byte> answer_;
  bool is_heard_ = false;
};

using SharedQuestion = std::shared_ptr<Question>;

/// False if the time ran out first.
Steps<bool> until_done(SharedQuestion question, Duration timeout = Duration::max());

/// A transfer's process, and its keys there.
struct Binding {
  std::shared_ptr<PeerRecord> peer;
  Pages remote;
  std::optional<Transfer> opening{};  ///< The question that has brought its ticket.
  bool is_guess = false;              ///< See Process::guess().
};

/// What every call gives once the engine has been closed.
[[nodiscard]] tl::unexpected<Error> stopped();

class Transport {
 public:
  /// `node` must last until close(). `timeout` is for how long a peer may be silent.
  Transport(Node& node, Duration its_timeout, Tuning its_tuning);

  /// With `for_write` it brings a ticket too, which saves that write a round trip.
  [[nodiscard]] SharedQuestion ask(const std::shared_ptr<PeerRecord>& peer,
                                   std::span<const Question::Part> parts, bool for_write);
  void start(Request& request, Binding binding, Pages local,
             const std::optional<std::string>& notification);

  [[nodiscard]] std::shared_ptr<PeerRecord> record_of(std::uint64_t incarnation) {
    return records_.of(incarnation, transfers_);
  }
  [[nodiscard]] std::shared_ptr<const TableCopy> kept_copy(PeerRecord& record) {
    return records_.kept_copy(record);
  }

  /// As Transfers'.
  void quiesce(Duration grace) { transfers_.quiesce(grace); }
  void close();

  const Duration timeout;
  const Tuning tuning;
  const std::shared_ptr<node::Commitments> commitments;

 private:
  void issue(Request& request, Binding binding, Pages local, TransferOptions options);

  PeerRecords records_;
  std::atomic<bool> is_closed_{false};
  std::shared_mutex issuing_;  // Shared while the node is in use.
  std::mutex questions_mutex_;
  /// An answer can land after its procedure has been dropped.
  std::vector<SharedQuestion> questions_;
  std::size_t prune_at_ = 0;
  Transfers transfers_;  // Last, so that it ends first.
};

}  // namespace stile::mooncake
