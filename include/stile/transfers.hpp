// A request's pages, pushed or pulled as one piece of work, with one outcome.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "stile/address.hpp"
#include "stile/doorbell.hpp"
#include "stile/error.hpp"
#include "stile/pages.hpp"
#include "stile/priority.hpp"
#include "stile/process_local.hpp"

namespace stile {

class Node;
class Transfer;
namespace handoff {
class Dispatcher;
struct GatedTransfers;
struct Job;
}  // namespace handoff

struct TransferOptions {
  static constexpr std::chrono::seconds kLeastDeadline{2};
  static constexpr std::size_t kMostLabelBytes = 128;

  /// Up to 4 KiB for the peer's Notifications, sent once every page has landed. It is copied.
  /// It arrives at most once, and exactly once if the transfer says ok.
  std::optional<std::span<const std::byte>> notify{};
  /// For how long the peer may be silent, counted as for an endpoint: from the later of its last
  /// answer and the transfer's start. Until then what it has not confirmed is sent again. It is no
  /// limit on a transfer that is moving, or waiting for the peer to take its notifications.
  std::chrono::nanoseconds deadline = kLeastDeadline;

  /// For a short pull that must not wait even behind pages that are on their way. While the peer's
  /// endpoint is busy it takes a second one, which has connections of its own.
  bool urgent = false;
  /// For memory that is behind stile/tickets.hpp. A push takes a ticket, and a new one whenever it
  /// is overtaken. A pull brings one back, which spares the push that follows it a round trip.
  bool ticketed = false;
  /// Such a pull, which must be done, and have begun after the write that this push is for.
  const Transfer* opening = nullptr;
  /// A CUevent or cudaEvent_t, for a transfer with pages on a GPU. It starts once that has fired,
  /// and so does its deadline. The event must have been recorded, outside any graph's capture, and
  /// must last until the transfer is done. To record it again, on any stream, can only put the
  /// start off. The call waits for a thread to see to that, for up to a deadline if the driver is
  /// stuck.
  void* after = nullptr;
  /// The stream on which it was recorded. If that is capturing, the call is refused, and the graph
  /// is unharmed. Without this only the event can tell, and to ask it spoils the capture.
  void* after_stream = nullptr;
  /// Transfers to one peer share an endpoint, which has the priority of the most urgent of them. An
  /// urgent pull also does as `urgent` says.
  Priority priority = Priority::normal;
  /// UTF-8, such as a request's id, for its stats and `stile transfers`. It is copied, and not
  /// sent.
  std::string_view label{};
};

enum class TransferState : std::uint8_t {
  moving,
  held,      ///< By its event, or since the peer has no room for its notification yet.
  retrying,  ///< The peer is silent, and the deadline has not passed.
  done,
};

/// Where a transfer's time went, so far.
struct TransferStats {
  std::string label;
  SocketAddress peer;  ///< The first lane of its address.
  bool is_push = true;
  std::uint64_t size_bytes = 0;
  std::optional<Errc> outcome;  ///< Empty until it is done.
  std::chrono::system_clock::time_point started_at;

  std::chrono::nanoseconds queued{};    ///< Behind other transfers, before any of it was issued.
  std::chrono::nanoseconds held{};      ///< As in TransferState.
  std::chrono::nanoseconds moving{};    ///< From then on, unless it was held or retrying.
  std::chrono::nanoseconds retrying{};  ///< As in TransferState.

  // Transfers to one peer share an endpoint, and these two count all that it sent meanwhile.
  std::vector<std::uint64_t> lane_bytes;  ///< By the lane's place in the peer's address.
  std::uint64_t resent_bytes = 0;

  [[nodiscard]] std::chrono::nanoseconds total() const { return queued + held + moving + retrying; }
};

/// Copies stand for the same transfer, and any thread may use them. Dropping the last one does not
/// cancel it. They may outlive their Transfers.
///
/// | Outcome | Its pages | Its notification |
/// |---|---|---|
/// | ok | All landed, and no copy lands again | Arrived once |
/// | A rejection, or `cancelled` by cancel() | Some may have landed; no more will | Never arrives |
/// | Any other, or by abandon() or a close | Some may yet land | At most once, after them all |
class Transfer {
 public:
  explicit Transfer(std::shared_ptr<handoff::Job> job);

  /// Once it is, well or badly, its memory is the caller's again. After device_failed, a hung GPU
  /// may yet finish a copy.
  [[nodiscard]] bool done() const { return state() == TransferState::done; }

  /// Sleeps until it is done, and gives its outcome. That is never try_again, which here means
  /// that the time ran out first, and the transfer goes on.
  [[nodiscard]] Status wait(
      std::chrono::nanoseconds timeout = std::chrono::nanoseconds::max()) const;

  /// Sends no more of it, and returns at once. It is done when the peer has answered for what was
  /// sent, and says ok if that was all of it. Two seconds of silence give peer_failed.
  void cancel() const;
  /// As cancel(), but it is soon done whatever the peer does, and some of it may yet land. The
  /// peer's other transfers send again what they had on its way. Another abandon() waits until
  /// 1 MiB of that has landed, or it has stood still for a second.
  void abandon() const;

  [[nodiscard]] TransferState state() const;
  /// How many of its bytes, from the first on, are known to have landed.
  [[nodiscard]] std::uint64_t landed_bytes() const;
  [[nodiscard]] TransferStats stats() const;

 private:
  friend class Transfers;
  friend struct handoff::GatedTransfers;
  detail::ProcessLocal<handoff::Job> job_;
};

/// Runs any number of transfers, to any peers. No call waits for the network or says try_again,
/// and any thread may make them. A call that returns an error has started nothing.
///
/// **Transfers are independent.** They have no order among themselves, a short one passes a long
/// one, and one that is refused or cancelled fails alone. There is nothing to reset.
///
/// **A transfer goes to one process:** the owner of its remote pages, or else the one that its
/// address names, or else the first that answers. If that is replaced, the transfer fails.
///
/// **A failed push does not land over a later one** of the same node's, by any address of that
/// process.
///
/// It has one thread, from the first transfer on, and one endpoint for each peer in use. In a
/// forked child it, and its transfers, give `closed`.
class Transfers {
 public:
  /// `node` must not have been moved or destroyed when push() or pull() is called. `doorbell`, if
  /// given, rings after each transfer is done, and must last until close().
  explicit Transfers(Node& node, Doorbell* doorbell = nullptr);
  Transfers(Transfers&&) noexcept = default;
  Transfers& operator=(Transfers&& other) noexcept;
  ~Transfers();

  /// Writes local pages, which must not change until it is done, to the peer's. With no pages it
  /// only notifies.
  [[nodiscard]] Result<Transfer> push(const Address& peer, Pages from, Pages to,
                                      const TransferOptions& options = {});
  /// Reads the peer's pages into local ones. Its notification tells the peer that they are read.
  [[nodiscard]] Result<Transfer> pull(const Address& peer, Pages from, Pages to,
                                      const TransferOptions& options = {});

  /// Up to 32 of the node's running transfers, and 32 of those that have ended in the last four to
  /// five minutes: those that have taken longest, in that order.
  [[nodiscard]] static std::vector<TransferStats> slowest(const Node& node);

  /// Abandons what is unfinished, and waits for each peer to confirm that no failed push can land
  /// any more: until it has been silent for two seconds, or for `grace` if it was silent already.
  void quiesce(std::chrono::nanoseconds grace);

  /// For a receiver that has no grant to revoke. From now on a push that fails or is cancelled is
  /// done only once none of it can begin to land: when the peer has confirmed that, or its writes
  /// have expired, usually two seconds later. That holds after abandon() too, and quiesce() waits
  /// for it. close() does not.
  void make_failures_final();
  /// From now on a longer deadline than two seconds is only for a peer that is silent. It is not
  /// for one whose lanes all refuse connections, as when its process has ended.
  void give_up_on_absent_peers();

  /// The process that `peer` names has moved there. Its running transfers go on by that address.
  void redirect(const Address& peer);

  /// An idle endpoint to that process is closed now, and not after its minute. One that has a
  /// failed push in doubt is kept.
  void let_go(std::uint64_t incarnation);

  /// Cancels what is unfinished, and hangs up. On return every transfer is done. It does not wait
  /// for the network. The destructor does the same.
  void close();

 private:
  friend struct handoff::GatedTransfers;
  detail::ProcessLocal<handoff::Dispatcher> dispatcher_;
};

}  // namespace stile
