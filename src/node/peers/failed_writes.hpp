// Writes that have been reported as failed, and may still land because their endpoint has not been
// reset. They belong to the process that they were sent to, by whichever address: before another
// sender of this node gives it work, they become a debt (protocol/debts.hpp), which shuts them out.
//
// A debt has all the node's endpoints to that process dial again. So none is made for a sender that
// is the next to use the process itself, since its own reset does the same. Nor is one made
// while that reset is under way and young: the other sender waits for it.
#pragma once

#include <atomic>
#include <boost/intrusive/set.hpp>
#include <mutex>

#include "protocol/debts.hpp"
#include "values/time.hpp"

namespace stile::node {

/// Any thread may use it. Nothing here takes memory.
class FailedWrites {
 public:
  /// One sender's. Its calls must not overlap.
  class Sender : public boost::intrusive::set_base_hook<> {
   public:
    explicit Sender(FailedWrites& all) : all_(all) {}
    Sender(const Sender&) = delete;
    Sender& operator=(const Sender&) = delete;
    ~Sender() { handle_settled(); }

    /// Its endpoint has hung up. Call this before the failure is reported.
    void handle_failure(protocol::Incarnation process, bool is_resetting) noexcept;
    /// A reset has been answered, or they have long expired.
    void handle_settled() noexcept;
    /// It will never reset.
    void give_up() noexcept;
    /// Whether work that began then had better wait for another sender's reset.
    [[nodiscard]] bool awaits_a_reset(protocol::Incarnation process, Instant began_at) const;
    /// Before it issues such work. What has failed since is in no order with that.
    void shut_out_others(protocol::Incarnation process, Instant began_at) noexcept;

   private:
    friend FailedWrites;

    FailedWrites& all_;
    protocol::Incarnation process_{};  // Under the lock of `all_`, as are these:
    Instant failed_at_{};              // The first since it was last settled.
    Instant awaited_until_{};
  };

  explicit FailedWrites(protocol::Debts& debts) : debts_(debts) {}

 private:
  struct ProcessOf {
    using type = protocol::Incarnation;
    const type& operator()(const Sender& sender) const { return sender.process_; }
  };

  // With the lock held.
  void remove(Sender& sender) noexcept;
  void make_debt(Sender& sender) noexcept;

  protocol::Debts& debts_;
  std::mutex mutex_;
  std::atomic<bool> has_any_{false};
  boost::intrusive::multiset<Sender, boost::intrusive::key_of_value<ProcessOf>> senders_;
};

}  // namespace stile::node
