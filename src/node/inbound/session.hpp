// What the node remembers of one peer's endpoint: the protocol's Target, and the
// lock around it.
#pragma once

#include <algorithm>
#include <atomic>
#include <optional>
#include <utility>

#include "node/calls/session_calls.hpp"
#include "node/context.hpp"
#include "node/devices/copy_client.hpp"
#include "node/inbound/inbound_health.hpp"
#include "node/mutex.hpp"
#include "node/unwinding.hpp"
#include "protocol/target.hpp"

namespace stile::node {

class Session final : public std::enable_shared_from_this<Session>,
                      private protocol::Sockets,
                      private protocol::BootClock,
                      private RegionsUser {
 public:
  /// The Target, locked. Letting go of it wakes the channels that it has asked for.
  /// Letting go by an exception closes them all.
  /// Small operations are applied under the lock, so a slow page can keep it for any time. Rather
  /// than wait for that, taking it throws HeldUp.
  class Access {
   public:
    /// `running` is the channel whose task this is, which needs no waking: it is
    /// told through `*woken` instead.
    explicit Access(Session& session, const protocol::TargetChannel* running = nullptr,
                    bool* woken = nullptr);
    Access(const Access&) = delete;
    Access& operator=(const Access&) = delete;
    ~Access();

    protocol::Target* operator->() const { return &session_.target_; }
    [[nodiscard]] InboundHealth& health() const { return session_.health_; }
    void note_caller(Address address) const { session_.calls_.set_caller(std::move(address)); }
    /// The latest counts, and it may be one that is only presumed, and still to come.
    void note_hangup(Instant at) const {
      session_.last_hangup_ = std::max(session_.last_hangup(), at);
    }
    /// If not its origin, then that may think that the connection is still up.
    void note_who_hung_up(bool is_origin) const {
      if (!is_origin) session_.may_be_trusted_ = true;
      session_.was_cut_off_ = !is_origin;
    }
    /// If its welcome has to wait for an earlier era, that counts from now.
    void note_hello(Instant now) const;
    /// Has all its connections watch for the origin's vanishing, for a term.
    void watch_origin(Instant now) const;
    /// After a connection has come or gone.
    void count_if_departed() const;
    /// The origin has been told this edition of our address, or will be. False if that is no news.
    bool note_told(const lanes::Credentials& edition) const {
      return std::exchange(session_.told_, &edition) != &edition;
    }
    [[nodiscard]] bool was_told(const lanes::Credentials& edition) const {
      return session_.told_ == &edition;
    }

   private:
    Session& session_;
    const protocol::TargetChannel* running_;
    bool* woken_;
    Unwinding unwinding_;
  };

  /// Its origin may have chosen the `id`. The `number` is ours, and no other session has it.
  Session(Context& context, protocol::SessionId id, std::uint64_t number, const SocketAddress& peer,
          const SocketAddress& source);
  ~Session() { context_.roster.departed_bytes() -= departed_bytes_; }

  [[nodiscard]] protocol::SessionId id() const { return id_; }
  /// Zero while it has a connection.
  [[nodiscard]] std::size_t departed_bytes() const { return departed_bytes_; }
  [[nodiscard]] const StagingArea::Host& source() const { return staging_.host(); }
  /// Its room for answers needs no lock.
  [[nodiscard]] StagingArea::Share& budget() { return staging_; }
  [[nodiscard]] bool may_be_trusted() const { return may_be_trusted_; }
  /// The latest of its connections to end was not ended by its origin.
  [[nodiscard]] bool was_cut_off() const { return was_cut_off_; }
  /// More than lookups and pings.
  [[nodiscard]] bool has_brought_work() const {
    return regions_.has_brought_work() || calls_.has_brought_work();
  }
  [[nodiscard]] bool is_watched(Instant now) const {
    return now < watched_until_.load(std::memory_order_relaxed);
  }
  /// Without the lock: the answer to a hello, if a slow page has long kept that, or has long
  /// kept an earlier era's copy going.  Only one that
  /// `was_held_up` shows that the lock is still taken.
  [[nodiscard]] std::optional<protocol::wire::Welcome> plead_busy(
      const protocol::wire::Hello& hello, bool was_held_up) const;
  /// Ahead of a hello of this session's, from that node: ends the node's eras that the hello's
  /// cutoff names. It throws HeldUp until their copies are over.
  void collect_debt(const lanes::PublicKey& node, const protocol::wire::Hello& hello);
  [[nodiscard]] Instant last_hangup() const { return last_hangup_; }
  [[nodiscard]] bool has_hung_put();
  /// Its origin's node, with no lanes before the first hello. Nothing while a slow page has the
  /// lock.
  [[nodiscard]] std::optional<Address> caller() const;
  struct Figures {
    OriginSnapshot snapshot;
    Counters counters;
  };
  /// While a slow page keeps the lock, these are what it gave last.
  [[nodiscard]] Figures describe() const;

 private:
  /// Enough to give the same again.
  struct Described {
    OriginSnapshot snapshot;
    protocol::Target::Counts counts;
  };

  /// False if the holder seems to be stuck.
  [[nodiscard]] bool lock_unless_stuck() const;
  void begin_turn() const;
  [[nodiscard]] bool has_long_been_stuck() const;

  std::size_t unread_bytes(const protocol::TargetChannel& channel) override;
  bool is_neglected(const protocol::TargetChannel& channel) override;
  protocol::Lender* lender(const protocol::TargetChannel& channel) override;
  bool has_ended_pulls(const protocol::TargetChannel& channel) override;
  protocol::Incast* incast(const protocol::TargetChannel& channel) override;
  protocol::CreditLink credit_link(const protocol::TargetChannel& channel) override;
  Duration boot_time() override;
  std::size_t copy_before(Duration deadline, Bytes from, std::byte* to) override;
  std::optional<std::uint64_t> update_before(Duration deadline, MutableBytes word,
                                             const os::Update& change) override;
  [[nodiscard]] std::uint64_t origin_process() const override {
    return calls_.caller().incarnation;
  }
  std::shared_ptr<CopyClient> share() override;
  void handle_copy(memory::EndedCopy& ended) override;
  void handle_free_buffer() override;

  Context& context_;
  const protocol::SessionId id_;
  const SocketAddress peer_;
  mutable std::atomic<std::uint32_t> stuck_turn_{0};
  [[no_unique_address]] mutable Mutex mutex_;
  mutable std::atomic<std::uint32_t> turn_{1};  // Tells one holder of the lock from the next.
  mutable std::atomic<Instant> stuck_since_{kNever};
  std::atomic<Instant> welcome_waits_since_{kNever};  // For an earlier era's copy.
  std::atomic<Instant> debt_waits_since_{kNever};     // For a slow page of the same node's.
  mutable std::unique_ptr<Described> described_;      // Under Roster::described_mutex().
  SessionRegions regions_;
  StagingArea::Share staging_;
  [[no_unique_address]] SessionCalls calls_;
  std::atomic<bool> may_be_trusted_{false};
  std::atomic<bool> was_cut_off_{false};
  // A cutoff that all its node's sessions have met. A race can lower it, which costs another look.
  std::atomic<std::uint32_t> collected_{0};
  protocol::Target target_;
  InboundHealth health_;
  std::atomic<std::size_t> departed_bytes_{0};
  std::atomic<Instant> watched_until_{};
  std::atomic<Instant> last_hangup_{};  // It changes only under the lock.
  const lanes::Credentials* told_ = nullptr;
};

}  // namespace stile::node
