// An outbox's side of the protocol in messages.hpp.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "handoff/device_outage.hpp"
#include "handoff/inbox/messages.hpp"
#include "handoff/inbox/outgoing_blocks.hpp"
#include "handoff/recovery.hpp"
#include "stile/endpoint.hpp"

namespace stile::handoff {

/// What a BlockSender needs of an endpoint with soft refusals. Each call has one completion.
class InboxEndpoint {
 public:
  [[nodiscard]] virtual Status put_then_call(std::span<const Put> puts, const Call& call) = 0;
  [[nodiscard]] virtual Status reset() = 0;
  [[nodiscard]] virtual std::uint64_t peer_incarnation() const = 0;
  [[nodiscard]] virtual std::optional<Error> error() const = 0;
  [[nodiscard]] virtual node::FailureReport failure_report() const = 0;
  virtual void set_patience(Duration silence) = 0;
  /// As in Recovery::Failure.
  virtual void start_afresh() = 0;

 protected:
  ~InboxEndpoint() = default;
};

/// Whatever goes wrong, it recovers in one way. It waits for all that it has issued, resets the
/// endpoint if that has failed, and resumes the stream. The answer says how many blocks have
/// arrived, and by then no other can. The rest are sent again.
///
/// It has no lock, thread or clock of its own, and needs no memory to end a block.
class BlockSender {
 public:
  BlockSender(InboxEndpoint& endpoint, OutgoingBlocks& blocks, const Address& peer,
              Duration deadline);

  void handle_completion(const Completion& completion, Instant now) noexcept;
  /// For the one that is to be handled next. A reset's value is a process, and no status.
  [[nodiscard]] Errc refusal_in(const Completion& completion) const {
    return issued_.front().kind ? static_cast<Errc>(completion.value) : Errc::ok;
  }
  /// Issues what it can. Call it after completions, after a change in the blocks, and when due.
  void feed(Instant now) noexcept;
  [[nodiscard]] Instant due_at() const;

  [[nodiscard]] std::uint64_t process() const { return process_; }
  [[nodiscard]] TransferState state() const;
  [[nodiscard]] std::string_view peer_name() const { return peer_name_; }

  /// Ends every block. The endpoint must have been closed.
  void close() noexcept;

 private:
  using Kind = InboxRequest::Kind;

  struct Issued {
    std::optional<Kind> kind;  ///< A reset has none.
    std::uint64_t added = 0;   ///< OutgoingBlocks::added() at the time.
    CallResult result{};
    std::optional<ReleaseQuestion> question{};  ///< If it is one. It is otherwise like a claim.
  };

  void send_blocks(Instant now);
  void claim_ahead();
  void ask_about_releases();
  bool call(InboxRequest request, std::span<const Put> puts = {});
  template <typename Issue>
  bool issue(std::optional<Kind> kind, const Issue& make_call);

  void handle_answer(Kind kind, const CallResult& result, Instant now);
  void handle_releases(const Issued& issued, Instant now);
  void handle_refusal(Errc status, Instant now);
  void handle_no_inbox(std::uint64_t added);
  void handle_failure(Errc code, Instant now);
  void count_silence(Instant now);
  void recover();
  void give_up(const Error& error);
  void begin_stream();

  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] std::size_t window() const;
  [[nodiscard]] bool is_replaced() const;
  [[nodiscard]] Error explain(Errc code, std::string_view detail = {}) const noexcept;

  InboxEndpoint& endpoint_;
  OutgoingBlocks& blocks_;
  const std::string peer_name_;
  const std::uint64_t named_process_;
  const Duration deadline_;

  std::deque<Issued> issued_;  // Completions come in this order.
  std::size_t commits_in_flight_ = 0;
  bool is_asking_ = false;     // About releases.
  bool must_recover_ = false;  // Nothing more is issued until all has completed.
  bool must_reset_ = false;
  bool has_failed_ = false;       // A completion has said so, since the last recovery.
  bool is_unknown_ = false;       // The peer has said that it does not know the stream.
  std::optional<Error> verdict_;  // Every block fails so, once the endpoint has given it back.

  std::uint64_t stream_ = 0;
  std::uint64_t process_ = named_process_;  // The one that the blocks are for, once that is known.
  std::uint64_t arrived_ = 0;
  std::uint64_t wanted_ = 0;  // As in the latest request.
  bool has_committed_ = false;
  bool is_in_doubt_ = false;  // A commit has had no answer.
  bool is_resumed_ = false;

  std::deque<RemoteAddress> slots_;  // Those that no block has used, oldest first.
  std::size_t block_bytes_ = 0;
  std::uint64_t judged_ = 0;  // So many blocks are older than the request that told us that size.
  std::uint64_t ventured_bytes_left_ = 0;
  Instant answered_at_{};
  std::optional<Instant> ask_again_at_;  // While the inbox is short of slots.

  std::optional<Instant> busy_since_;
  Recovery recovery_;
  DeviceOutage device_outage_;
  Duration silence_{};                // How much of the deadline is used up.
  Error failure_{Errc::peer_failed};  // The endpoint's latest.
};

}  // namespace stile::handoff
