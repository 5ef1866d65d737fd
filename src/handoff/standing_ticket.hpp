// The ticket that short pushes to one peer share, so that none has to ask for its own.
#pragma once

#include <chrono>
#include <optional>

#include "stile/tickets.hpp"
#include "values/time.hpp"

namespace stile::handoff {

/// The older it is, the likelier that another writer has since written where it is used, and then
/// those pages are sent twice. So it is renewed behind the pushes that use it, and after a refusal
/// each push asks for a while.
class StandingTicket {
 public:
  /// False once the peer has said that it has none.
  [[nodiscard]] bool is_offered() const { return is_offered_; }

  [[nodiscard]] std::optional<Ticket> lend(Instant now) {
    if (!ticket_ || now - given_at_ >= kLife || now < shunned_until_) return std::nullopt;
    is_due_ = !is_renewing_ && now - given_at_ >= kRenewedAfter;
    return ticket_;
  }

  [[nodiscard]] bool is_due() const { return is_due_; }
  [[nodiscard]] Status renew(Endpoint& endpoint, std::uint64_t writer, Tag tag) {
    is_due_ = false;
    return Ticket::ask_standing(endpoint, writer, answer_, tag).map([&] { is_renewing_ = true; });
  }
  void handle_renewal(Instant now) {
    is_renewing_ = false;
    handle_answer(answer_, now);
  }

  /// To anybody's Ticket::ask_standing().
  void handle_answer(const CallResult& answer, Instant now) {
    const Result<Ticket> ticket = Ticket::from(answer);
    ticket_ = ticket ? std::optional(*ticket) : std::nullopt;
    given_at_ = now;
    is_offered_ = answer.status != Errc::invalid_argument;
  }
  void handle_refusal(Instant now) { shunned_until_ = now + kLife; }

 private:
  static constexpr Duration kLife = std::chrono::seconds(1);
  static constexpr Duration kRenewedAfter = std::chrono::milliseconds(10);

  std::optional<Ticket> ticket_;
  Instant given_at_{};
  Instant shunned_until_{};
  CallResult answer_;
  bool is_offered_ = true;
  bool is_due_ = false;
  bool is_renewing_ = false;
};

}  // namespace stile::handoff
