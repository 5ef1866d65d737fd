// What the tasks at the two ends of a link have in common: waiting for it, giving
// memory back when it is idle, and hanging up.
#pragma once

#include <memory>
#include <optional>

#include "lanes/link.hpp"
#include "node/context.hpp"
#include "node/threads/scheduler.hpp"

namespace stile::node {

class MoverDriver;

class Connection : public Task {
 public:
  ~Connection() override;

  Next run(std::uint32_t events) final;
  /// The link may be in the middle of anything, so it is given up.
  Next handle_no_memory() noexcept final;
  Instant put_off_timer(Instant at) noexcept final { return only_trims_ ? trim_at_ : at; }
  bool trims_at(Instant at) noexcept final { return only_trims_ && at == trim_at_; }

 protected:
  /// The short system calls that a connection makes in a row before others get a turn.
  static constexpr int kRoundsPerTurn = 4;

  /// A copy that takes about as long as waking a thread. It is bulk work, and ends the run.
  static constexpr std::size_t kLongCopyBytes = 96 << 10;

  /// About 256 small operations.
  static constexpr std::size_t kBatchBytes = 8 << 10;

  struct Turn {
    bool over = false;   ///< Nothing more is wanted of the link.
    bool again = false;  ///< It stopped only to be fair.
    bool moved_bytes = false;
    bool must_knock = false;  ///< At the peer's fallbacks, once no lock is held.
    std::size_t bytes = 0;    ///< Read and written.
    lanes::Interest interest{};
    Instant pulls_due = kNever;
    // As in Task::Next.
    Move move = Move::stay;
    bool extra = false;
    bool train = false;
    bool fenced = false;
    bool in_handshake = false;
    std::size_t bulk_bytes = 0;
  };

  explicit Connection(Context& context);

  /// Moves what bytes it can. If there is no link yet, it makes one, ends, or waits to be woken.
  virtual Turn take_turn(std::uint32_t events) = 0;
  /// Ahead of each run: finishes what the last was held up in the middle of.
  virtual void resume() {}
  /// Called once, when the link has failed, memory has run out or a turn has said that it
  /// is over. Even if it throws, it has let go of everything. But after HeldUp it is called again.
  virtual void detach() = 0;
  /// Ahead of detach(), if that has to wait for the mover. Again if the mover then gets stuck.
  virtual void handle_closing_mover(bool is_stuck) = 0;
  virtual void trim() = 0;
  /// It was given up before it had connected, so its handshake is not to begin.
  [[nodiscard]] virtual bool is_cancelled() { return false; }

  /// For a new link, if its lane has RDMA.
  void offer_rdma();
  /// Likewise, if any kind may reach that address.
  void offer_movers(const SocketAddress& remote);
  /// If both ends have. A port's change may have left it with no kind since, and then it is false.
  [[nodiscard]] bool adopt_mover(const SocketAddress& remote, movers::Role role,
                                 const movers::Binding& binding);

  /// Counts and tells that the link has failed for damage. With no lock held.
  void report_damage(LaneChange where) const;

  /// For the protocol. An extra stream is not worth closing another peer's connection for.
  [[nodiscard]] std::int8_t spare_threads() const;
  /// Likewise, as in wire::Ack.
  [[nodiscard]] static std::uint8_t thread_load();

  [[nodiscard]] bool ran_out_of_memory() const { return ran_out_of_memory_; }
  static constexpr std::string_view kCutOff = "our own port is down";
  [[nodiscard]] bool is_cut_off() const { return spell_ && !context_.ports.lasts(*spell_); }

  Context& context_;
  std::unique_ptr<MoverDriver> mover_;  ///< From an agreement on movers until detach().
  std::optional<lanes::Link> link_;
  std::optional<Spell> spell_;          ///< Empty if the link is of no lane of ours.
  Priority marked_ = Priority::normal;  ///< Whose DSCP its packets have.

 private:
  [[nodiscard]] bool await(const lanes::Interest& interest);
  [[nodiscard]] bool may_return_to_rdma();
  [[nodiscard]] const movers::Kind* mover_kind(const SocketAddress& remote) const;
  [[nodiscard]] bool close_mover();
  Next hang_up();
  Next linger(std::uint32_t events);

  bool hanging_up_ : 1 = false;
  bool detached_ : 1 = false;
  bool only_trims_ : 1 = false;  // Its last run has asked for no timer ahead of `trim_at_`.
  bool ran_out_of_memory_ : 1 = false;
  movers::Mover::Stage told_stage_ = movers::Mover::Stage::open;
  Instant trim_at_ = kNever;
};

}  // namespace stile::node
