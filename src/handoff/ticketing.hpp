// One transfer's tickets: when it asks for one, and how much goes under it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "handoff/page_map.hpp"
#include "handoff/standing_ticket.hpp"
#include "stile/tickets.hpp"
#include "values/time.hpp"

namespace stile::handoff {

/// At first one ticket serves a whole push. One that is overtaken goes on from its first refused
/// batch in slices, which shrink until one gets through and then grow again. So a long push ends
/// without ever holding other writers back for more than one short slice.
///
/// A short push goes under its peer's standing ticket, until that is refused.
///
///     lacking --> asking --> holding --> spent or overtaken --all is answered--> lacking
class Ticketing {
 public:
  /// `standing` is null for a pull, and for a push that is long.
  Ticketing(std::uint64_t writer, StandingTicket* standing)
      : writer_(writer), standing_(standing) {}

  /// Takes the ticket that a pull has brought, if that is the same writer's.
  void inherit(Ticketing& opening);

  /// Takes the standing ticket, if it lacks one and may.
  void borrow(Instant now);

  /// Then its puts need only mark(), and their batch is free to end in another call.
  [[nodiscard]] bool is_standing() const { return standing_ != nullptr; }
  void mark(std::span<Put> puts) const;

  [[nodiscard]] bool must_ask() const { return stage_ == Stage::lacking; }
  [[nodiscard]] Instant ask_at() const { return ask_at_; }
  /// A push can send no more until all that it has sent is answered.
  [[nodiscard]] bool awaits_answers() const { return !must_ask() && stage_ != Stage::holding; }
  /// What lands now lies beyond a gap.
  [[nodiscard]] bool is_overtaken() const { return stage_ == Stage::overtaken; }
  /// How much more weight may go under this ticket.
  [[nodiscard]] std::uint64_t room() const { return limit_ - sent_; }

  [[nodiscard]] Status ask(Endpoint& endpoint, Tag tag);
  [[nodiscard]] Status write(Endpoint& endpoint, std::span<const Put> puts, std::uint64_t weight,
                             bool is_last, Tag tag);

  /// Of ask(). Anything but ok means that the peer gives no tickets.
  [[nodiscard]] Errc handle_answer(Instant now);
  /// Whether a put may have got that for its ticket's sake, and is worth sending under another.
  [[nodiscard]] bool blames_ticket(Errc code);
  /// False if there is no point in trying again.
  [[nodiscard]] bool handle_refusal(Instant now);
  void handle_no_answer() { stage_ = Stage::overtaken; }
  void handle_all_answered();

 private:
  enum class Stage : std::uint8_t { lacking, asking, holding, spent, overtaken };

  std::uint64_t writer_;
  StandingTicket* standing_;  // Its feeder's.
  Stage stage_ = Stage::lacking;
  CallResult answer_;
  std::optional<Ticket> ticket_;
  std::uint64_t limit_ = UINT64_MAX;  // The weight of a slice.
  std::uint64_t sent_ = 0;
  unsigned refusals_ = 0;         // In a row, of a slice that could be no shorter.
  bool has_met_bad_key_ = false;  // Since a slice last got through.
  Instant ask_at_{};
};

}  // namespace stile::handoff
