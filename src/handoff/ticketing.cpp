#include "handoff/ticketing.hpp"

#include <algorithm>
#include <utility>

#include "handoff/window.hpp"

namespace stile::handoff {
namespace {

constexpr std::uint64_t kShortestSlice = 16 << 10;
/// Before asking again, for each refusal.
constexpr Duration kPause = std::chrono::milliseconds(1);
/// A short slice that has been overtaken so often holds other writers back, so as not to starve.
constexpr unsigned kExclusiveAfter = 2;
/// After that only an older copy that does not end can refuse it. The pauses add up to 30 s.
constexpr unsigned kMostRefusals = 250;

}  // namespace

void Ticketing::inherit(Ticketing& opening) {
  if (opening.stage_ != Stage::holding || opening.writer_ != writer_) return;
  ticket_ = opening.ticket_;
  standing_ = nullptr;
  stage_ = Stage::holding;
  opening.stage_ = Stage::spent;
}

void Ticketing::borrow(Instant now) {
  if (!must_ask() || !is_standing()) return;
  ticket_ = standing_->lend(now);
  if (ticket_) stage_ = Stage::holding;
  if (!standing_->is_offered()) standing_ = nullptr;
}

void Ticketing::mark(std::span<Put> puts) const {
  if (ticket_) ticket_->mark(puts);
}

Status Ticketing::ask(Endpoint& endpoint, Tag tag) {
  const Ticket::Request request{writer_, refusals_ >= kExclusiveAfter};
  const Status asked = is_standing() ? Ticket::ask_standing(endpoint, writer_, answer_, tag)
                                     : Ticket::ask(endpoint, request, answer_, tag);
  return asked.map([this] { stage_ = Stage::asking; });
}

Status Ticketing::write(Endpoint& endpoint, std::span<const Put> puts, std::uint64_t weight,
                        bool is_last, Tag tag) {
  if (!ticket_) return fail(Errc::access_denied);
  const bool spends = is_last || weight >= room();
  return (spends ? ticket_->write(endpoint, puts, tag) : ticket_->write_part(endpoint, puts, tag))
      .map([&] {
        sent_ += weight;
        if (spends) stage_ = Stage::spent;
      });
}

Errc Ticketing::handle_answer(Instant now) {
  const Result<Ticket> ticket = Ticket::from(answer_);
  stage_ = ticket ? Stage::holding : Stage::lacking;
  if (ticket) ticket_ = *ticket;
  if (is_standing()) standing_->handle_answer(answer_, now);
  if (ticket || (is_standing() && !standing_->is_offered())) return Errc::ok;
  ask_at_ = now + kPause;
  return ticket.error().code() == Errc::try_again ? Errc::ok : ticket.error().code();
}

// The target takes a ticket that it has long forgotten for a part of a wrong key.
bool Ticketing::blames_ticket(Errc code) {
  if (code == Errc::bad_key) return !std::exchange(has_met_bad_key_, true);
  return code == Errc::access_denied;
}

bool Ticketing::handle_refusal(Instant now) {
  stage_ = Stage::overtaken;
  if (is_standing()) {  // Most likely the other write is long over.
    std::exchange(standing_, nullptr)->handle_refusal(now);
    return true;
  }
  const std::uint64_t refused = std::min(sent_, limit_);
  limit_ = std::clamp(refused / 4, kShortestSlice, kBatchWeight);
  if (refused <= kShortestSlice) ++refusals_;
  ask_at_ = now + refusals_ * kPause;
  return refusals_ < kMostRefusals;
}

void Ticketing::handle_all_answered() {
  if (stage_ == Stage::spent) {
    limit_ += std::min(limit_ / 2, UINT64_MAX - limit_);
    refusals_ = 0;
    has_met_bad_key_ = false;
  }
  stage_ = Stage::lacking;
  sent_ = 0;
}

}  // namespace stile::handoff
