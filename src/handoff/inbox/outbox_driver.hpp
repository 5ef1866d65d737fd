// What lies behind an Outbox: a sender, its endpoint, and the lock around them.
#pragma once

#include <memory>
#include <mutex>

#include "handoff/inbox/block_sender.hpp"
#include "handoff/inbox/outbox_thread.hpp"
#include "node/drain/leaving.hpp"
#include "node/lane_news.hpp"
#include "stile/node.hpp"

namespace stile::handoff {

/// A caller issues its own block if there is a slot for it, and the thread does the rest.
class OutboxDriver final : private InboxEndpoint, public node::Worker {
 public:
  [[nodiscard]] static Result<std::shared_ptr<OutboxDriver>> open(Node& node, const Address& peer,
                                                                  const OutboxOptions& options);
  OutboxDriver(const std::shared_ptr<OutboxThread>& thread, Node& node, const Address& peer,
               const OutboxOptions& options);

  [[nodiscard]] Status send(const std::shared_ptr<OutgoingBlock>& block);
  [[nodiscard]] Status set_priority(Priority priority);
  void cancel(OutgoingBlock& block);
  /// Waits for the block in the thread's place. False, at once, if another caller does so.
  [[nodiscard]] bool drive(OutgoingBlock& block, Duration timeout);
  [[nodiscard]] Status flush(Duration timeout);
  [[nodiscard]] Status flush(UntilReleased& until, Duration timeout);
  [[nodiscard]] std::vector<UnreleasedBlock> unreleased();
  [[nodiscard]] TransferState state();
  [[nodiscard]] std::size_t pending();
  /// The thread must not be left to do this, since it may end that thread.
  void close();

  [[nodiscard]] bool may_have_work_for(const Address& peer) override;

  // For the thread.
  void handle_completions(std::span<const Completion> completions) noexcept;
  [[nodiscard]] Instant due_at() const { return due_at_.load(); }

 private:
  struct Link {
    std::shared_ptr<OutboxThread> thread;
    Tag tag;
    Endpoint endpoint;
  };

  Status put_then_call(std::span<const Put> puts, const Call& call) override;
  Status reset() override { return link_->endpoint.reset(link_->tag); }
  [[nodiscard]] std::uint64_t peer_incarnation() const override {
    return link_->endpoint.peer_incarnation();
  }
  [[nodiscard]] std::optional<Error> error() const override { return link_->endpoint.error(); }
  [[nodiscard]] node::FailureReport failure_report() const override {
    return node::FailureReport::of(link_->endpoint);
  }
  void set_patience(Duration silence) override {
    node::FailureReport::set_patience(link_->endpoint, silence);
  }
  void start_afresh() override { std::ignore = link_->endpoint.redirect(link_->endpoint.peer()); }

  void feed(Instant now);
  void update_tally();

  std::mutex closing_;  // Held for all of close(), so that a second caller waits too.
  std::mutex mutex_;
  const std::shared_ptr<node::Tally> tally_;
  const node::Leaving& leaving_;  // The link keeps these two.
  node::LaneNews& news_;
  const std::uint64_t named_process_;
  std::pair<TransferState, std::int64_t> tallied_{};
  OutgoingBlocks blocks_;
  BlockSender sender_;
  std::unique_ptr<Link> link_;  // Until it is closed.
  std::atomic<Instant> due_at_{kNever};
};

}  // namespace stile::handoff
