// Stands between one connection's channel and its mover, at either end (protocol/pulls.hpp).
//
// The protocol asks under its lock, where no system call may be made. So what it asks for is only
// noted there, and is done by work() once the lock is free. All calls are the connection's own.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "lanes/link.hpp"
#include "lanes/scratch.hpp"
#include "node/context.hpp"
#include "node/movers/gathering.hpp"
#include "node/movers/read_ahead.hpp"
#include "node/regions/mover_pins.hpp"
#include "protocol/pulls.hpp"

namespace stile::node {

class MoverDriver final : public protocol::Lender, private movers::Owner {
 public:
  using Stage = movers::Mover::Stage;

  /// It has no mover until there is payload that suits one.
  MoverDriver(Context& context, Task& connection, lanes::Link& link, const movers::Kind& kind,
              movers::Role role, const movers::Binding& binding);
  MoverDriver(const MoverDriver&) = delete;
  MoverDriver& operator=(const MoverDriver&) = delete;
  ~MoverDriver();

  // With the lock. `end` is the Origin or the Target, as an Access has it.
  template <typename End, typename Channel>
  void end_pulls(const End& end, Channel& channel) {
    while (!ended_.empty()) {
      const auto [pull, ok] = ended_.back();
      ended_.pop_back();
      end->end_pull(channel, *pull, ok, clock_now());
    }
    awaits_thread_.store(false, std::memory_order_relaxed);
  }
  /// work() must follow.
  template <typename End, typename Channel>
  void list_pulls(const End& end, Channel& channel) {
    end_pulls(end, channel);
    const Instant now = clock_now();
    while (protocol::Pull* const pull = end->poll_pull(channel, room_bytes(), now)) list(*pull);
  }

  /// Without the lock: joins, starts the pulls that are listed, and collects those that have ended.
  /// Gives how many bytes they brought. False from is_sound() after this ends the connection.
  std::size_t work();
  /// After that, at a target, for the puts that are next. It may forget what it had of others.
  [[nodiscard]] bool would_read_ahead(ReadAhead::Run puts);
  /// If it would, and they cannot be pulled yet. Gives how many bytes it has read.
  std::size_t read_ahead(ReadAhead::Run puts) { return ahead_.read(*mover_->early_reader(), puts); }
  [[nodiscard]] bool is_sound() const { return !is_over_; }
  /// Ahead of each run. True if the last never came back from the peer's memory, and has been left
  /// behind there (runner.hpp). That ends the connection.
  [[nodiscard]] bool give_up_if_left_behind();
  [[nodiscard]] bool has_message() const { return !outbox_.empty() && !is_taken_; }
  [[nodiscard]] bool has_ended_pulls() const { return !ended_.empty(); }
  /// From any thread: its pulls wait for our own thread, which is no fault of the lane's.
  [[nodiscard]] bool awaits_thread() const {
    return awaits_thread_.load(std::memory_order_relaxed);
  }
  /// Only an origin heeds it: where a target lends, that cost more than it saved.
  [[nodiscard]] Gathering& gathering() { return gathering_; }
  /// Empty, unless the mover is to blame for the connection's end.
  [[nodiscard]] std::string_view failure() const { return failure_; }

  /// To be called until it gives `closed`.
  [[nodiscard]] Stage close() noexcept;
  /// For a dialler whose connection has ended while work waited.
  void back_off(Instant now) const noexcept;
  void trim() {
    scratch_.trim();
    ahead_.trim();
  }

  [[nodiscard]] std::optional<Reference> lend(const Place& source) override;
  [[nodiscard]] bool will_pull(const Place& destination) override;
  [[nodiscard]] bool is_open() const override { return has_opened_; }
  [[nodiscard]] bool is_reading_in_vain() const override {
    return has_lent_.load(std::memory_order_acquire) && mover_->is_reading_in_vain();
  }
  [[nodiscard]] Bytes take_message() override;
  [[nodiscard]] bool handle_message(Bytes message) override;
  [[nodiscard]] protocol::RegionPin keep(protocol::RegionPin pin) override;

 private:
  using Message = std::vector<std::byte>;
  struct Ended {
    protocol::Pull* pull = nullptr;
    bool ok = false;
  };

  std::span<std::byte, movers::kScratchBytes> scratch() override;
  bool wait_for_peer(const std::function<void()>& call) override;

  [[nodiscard]] bool is_of_use() const;
  [[nodiscard]] bool can_touch(const Place& place) const;
  [[nodiscard]] bool wants(const Place& place);
  [[nodiscard]] Movers::Route route() const;
  void join();
  void make_mover();
  void hear(Bytes message);
  void say(movers::Kind::Number kind, Bytes message);
  [[nodiscard]] std::size_t room_bytes();
  void list(protocol::Pull& pull) noexcept;
  void start_pulls();
  [[nodiscard]] std::size_t collect_pulls();
  void give_up(std::string_view why);

  Context& context_;
  Task& connection_;
  lanes::Link& link_;
  const movers::Kind& kind_;
  const movers::Binding binding_;
  const movers::Role role_;
  bool wants_to_join_ = false;
  bool has_declined_ = false;  // At either end. The connection keeps to bytes.
  bool has_opened_ = false;
  bool is_over_ = false;
  bool is_waiting_for_peer_ = false;
  bool is_taken_ = false;  // The outbox.
  Gathering gathering_;
  std::atomic<bool> awaits_thread_{false};
  std::atomic<bool> has_lent_{false};  // `mover_` then stays as it is.
  Instant joins_at_{};                 // When it began to, or else the soonest that it may.
  std::string_view failure_;
  std::shared_ptr<movers::Mover> mover_;
  std::shared_ptr<MoverPins> pins_;  // A listener's, which is the target's.
  std::vector<Message> inbox_;
  Message outbox_;
  std::vector<protocol::Pull*> listed_;
  std::size_t listed_bytes_ = 0;
  std::size_t started_ = 0;
  std::vector<Ended> ended_;
  lanes::Scratch scratch_;
  ReadAhead ahead_;
};

}  // namespace stile::node
