// One direct lane's RDMA port, as its movers share it: the card, the memory that is exposed to it,
// its budgets, and the threads for calls that may block. A dead port holds up no other lane's.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "lanes/rdma/joiners.hpp"
#include "movers/verbs/exposures.hpp"
#include "stile/snapshot.hpp"
#include "values/time.hpp"

namespace stile::movers::verbs {

struct RailSettings {
  std::size_t most_pairs = 0;
  /// The lane's address now, if it has one.
  std::function<std::optional<SocketAddress>()> local;
  /// Something has failed, and not as the last thing did.
  std::function<void(std::string_view why)> report = [](std::string_view /*why*/) {};
};

/// Any thread may use it.
class Rail {
 public:
  class Member;
  using Members = std::list<std::shared_ptr<Member>>;
  /// One mover's queue pairs, which may outlast it.
  class Member {
   public:
    virtual ~Member() = default;
    // These two are asked under the rail's lock.
    /// When it was last used, or never if it has no queue pair that it could give up.
    [[nodiscard]] virtual Instant used_at() const = 0;
    [[nodiscard]] virtual bool uses(const Card& card) const = 0;
    /// Closes it, and tells its connection.
    virtual void evict() noexcept = 0;
    /// On the rail's thread, once it has retired, until it gives true.
    [[nodiscard]] virtual bool tear_down() noexcept = 0;

   private:
    friend class Rail;
    Members::iterator place_;
  };

  struct Port {
    std::shared_ptr<Card> card;
    lanes::rdma::Attachment at;
  };
  struct Totals {
    std::atomic<std::uint64_t> lent_bytes{0};
    std::atomic<std::uint64_t> read_bytes{0};
    std::atomic<std::uint64_t> copied_bytes{0};
  };

  /// A queue pair that has been idle for so long gives way to a new one, when there is no room.
  static constexpr std::chrono::seconds kIdleAfter{1};

  [[nodiscard]] static Result<std::shared_ptr<Rail>> start(lanes::rdma::DeviceName name,
                                                           RailSettings settings);
  Rail(lanes::rdma::DeviceName name, RailSettings settings);
  Rail(const Rail&) = delete;
  Rail& operator=(const Rail&) = delete;
  /// It tries once more to tear down each member. All have retired.
  ~Rail();

  /// Opens the card that has this address. A port that is down may come up, so that is no error.
  [[nodiscard]] Status try_out(const SocketAddress& local);
  /// Closes its movers, now and from now on, and waits for them unless they are stuck. Neither they
  /// nor its settings call anything of the node's once this has returned.
  void detach();
  [[nodiscard]] RdmaSnapshot snapshot() const;

  /// Makes that call, unless it has been detached.
  void wake(const std::function<void()>& call);

  [[nodiscard]] Exposures& exposures() { return exposures_; }
  [[nodiscard]] Totals& totals() { return totals_; }
  [[nodiscard]] lanes::rdma::Joiners& joiners() { return joiners_; }
  /// Of pinning, or of setting a mover up.
  void note(const Status& outcome);
  void note_failed_read(std::string_view why);

  void enrol(const std::shared_ptr<Member>& member);
  /// Once for each. It takes no memory.
  void retire(const Member& member) noexcept;

  /// The right to make one queue pair, and where. It may block, and may open a card.
  [[nodiscard]] Result<Port> claim_pair();
  void release_pair() { --pairs_; }

  /// How many bytes one mover may be reading. They share a budget, which bounds incast at the port.
  [[nodiscard]] std::size_t window_bytes() const;
  void begin_reading() { ++readers_; }
  void end_reading() { --readers_; }

 private:
  [[nodiscard]] Result<Port> attach(const SocketAddress& local);
  /// With `news_mutex_` held.
  void tell(const Status& outcome);
  void evict_users_of(const Card& card) noexcept;
  void evict_longest_idle();
  void serve();

  const lanes::rdma::DeviceName name_;
  const std::size_t most_pairs_;
  Exposures exposures_;
  Totals totals_;
  std::atomic<std::size_t> pairs_{0};
  std::atomic<std::size_t> readers_{0};
  std::mutex attaching_;
  std::shared_mutex waking_;
  bool may_wake_ = true;

  mutable std::mutex news_mutex_;
  std::optional<RailSettings> settings_;  // Until it is detached.
  std::string device_text_;
  Status last_outcome_;
  std::uint64_t failures_ = 0;

  std::mutex mutex_;
  std::condition_variable changed_;
  Members members_;
  Members retired_;
  std::size_t standing_ = 0;  // Members that have yet to be torn down.
  std::condition_variable torn_down_;
  bool is_detached_ = false;
  bool has_lost_a_card_ = false;
  bool stopping_ = false;
  lanes::rdma::Joiners joiners_;  // They connect, which blocks if the peer's card cannot be found.
  std::thread thread_;            // It only destroys, so that nothing holds up a close.
};

}  // namespace stile::movers::verbs
