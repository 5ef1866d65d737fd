// The transfers to one peer, and the endpoint that they share.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "handoff/announcer.hpp"
#include "handoff/backlog.hpp"
#include "handoff/job.hpp"
#include "handoff/window.hpp"
#include "stile/endpoint.hpp"

namespace stile::handoff {

/// The endpoint's refusals are soft, so an error that sticks is the peer's and no transfer's own.
///
///     fresh --any answer--> sound --an error--> draining --> broken --work--> resetting
///                             ^                                                   |
///                             +----------------the same process-------------------+
///
/// Nothing is sent again before a reset has succeeded. So no old copy of a page can land after the
/// new one, nor after its transfer has been announced.
///
/// It has no lock, thread or clock of its own, and needs no memory to end a transfer.
class Feeder {
 public:
  /// What all feeders of one dispatcher use.
  struct Shared {
    Doorbell* doorbell = nullptr;
    std::vector<Put> puts{};
    std::vector<Get> gets{};
  };

  /// It sends only to `process`, unless that is 0.
  Feeder(Endpoint endpoint, std::uint64_t process, Shared& shared);

  [[nodiscard]] const Address& peer() const { return endpoint_.peer(); }
  /// Whose completion this is.
  [[nodiscard]] static Feeder& of(const Completion& completion);

  // Call feed() after each of these four.
  void add(std::shared_ptr<Job> job, Instant now) noexcept;
  void cancel(Job& job) noexcept;
  void handle_completion(const Completion& completion, Instant now) noexcept;
  void handle_timeout(Instant now) noexcept;

  /// Issues what there is room for.
  void feed(Instant now) noexcept;
  /// When handle_timeout() is next needed.
  [[nodiscard]] Instant deadline() const;
  /// Whether it has been of no use for so long that it can be destroyed.
  [[nodiscard]] bool has_lapsed(Instant now) const { return is_idle() && now >= deadline(); }

  /// Ends every transfer. The completions that this leaves must not be handled.
  void close() noexcept;

 private:
  enum class State : std::uint8_t { fresh, sound, draining, broken, resetting };
  enum class Kind : std::uint8_t { pages, notification, greeting };

  struct Issued {
    Kind kind = Kind::greeting;  ///< A greeting is a ping or a reset, and has no job.
    Job* job = nullptr;
    Batch batch{};
    Instant at{};
  };

  [[nodiscard]] bool is_idle() const { return jobs_.empty() && issued_.empty(); }

  template <typename Call>
  bool issue(const Issued& issued, const Call& call) noexcept;
  bool issue_pages(Job& job, Instant now) noexcept;

  void handle_answer(const Issued& issued, const Completion& completion, Instant now) noexcept;
  void handle_no_answer(const Issued& issued) noexcept;
  void handle_greeted() noexcept;
  void handle_failure(Instant now) noexcept;

  void advance(Job& job) noexcept;
  void finish(Job& job) noexcept;
  void fail_all(const Error& error) noexcept;
  [[nodiscard]] Error explain(Errc code, std::string_view detail = {}) const noexcept;

  Endpoint endpoint_;
  const bool pinned_;
  std::uint64_t process_;  // Unless it is pinned, whoever last answered a greeting.
  Shared& shared_;
  State state_ = State::fresh;
  Error failure_{Errc::peer_failed};  // The latest.
  bool writes_in_doubt_ = false;

  JobList<MemberHook> jobs_;
  Backlog backlog_;
  Window window_;
  Announcer announcer_;
  std::deque<Issued> issued_;  // Completions come in this order.

  std::optional<Instant> silence_counted_to_;  // While transfers are riding out an outage.
  bool has_been_silent_ = false;               // Since any work was last answered.
  Instant used_at_{};
};

}  // namespace stile::handoff
