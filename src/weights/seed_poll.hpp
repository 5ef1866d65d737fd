// Which offer a fetch takes: the first that one of its own seeds reports. It has no sockets,
// threads or clock.
//
// Every other seed is asked after that choice, and the fetch cannot succeed before each has
// answered or been found unreachable. So of two fetches that take different bytes from seeds that
// both can reach, the later sees the earlier's, and fails.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "weights/report.hpp"
#include "weights/tuning.hpp"

namespace stile::weights {

class SeedPoll {
 public:
  static constexpr std::size_t kMostChanges = 8;

  SeedPoll(std::span<const Address> seeds, std::uint64_t version, std::uint64_t random);

  /// The seeds to ask now, by index. Once it is settled, only a fetch that `is_stuck` asks any.
  [[nodiscard]] std::vector<std::size_t> take_questions(bool is_stuck, Instant now);
  // Each question ends in one of these three.
  void handle_report(std::size_t index, std::uint64_t process, const Report& report, Instant now);
  void handle_failure(std::size_t index, const Error& error);
  /// It answered as a release does whose bytes cannot be checked.
  void handle_other_release(std::size_t index);

  [[nodiscard]] const std::optional<Holder>& choice() const { return choice_; }
  /// A seed that has other bytes under this version.
  [[nodiscard]] const std::optional<Holder>& dissenter() const { return dissenter_; }
  /// No seed has yet to be heard on the choice.
  [[nodiscard]] bool is_settled() const { return choice_ && unsettled_ == 0; }
  /// Bytes may land. A short wait spares the tensors if the seeds disagree.
  [[nodiscard]] bool may_read(Instant now) const {
    return is_settled() || (choice_ && now >= chosen_at_ + kHeartbeat);
  }
  /// The processes that have reported the chosen offer since the last call.
  [[nodiscard]] std::vector<Address> take_holders() { return std::exchange(holders_, {}); }

  /// Takes another offer of the same tensors, if a seed has that whole and none has this one so. Or
  /// else if that is growing at a seed and this one at none, but only kMostChanges times, so that
  /// parts cannot take turns for ever.
  [[nodiscard]] bool choose_again(Instant now);

  [[nodiscard]] bool are_all_of_other_releases() const;
  /// One that has the chosen offer, and has said so again well after the choice.
  [[nodiscard]] const Address* find_holder() const;
  /// What the first few have said, for an error.
  [[nodiscard]] std::string describe(Instant now) const;

 private:
  struct Seed {
    Address address;
    std::optional<Holder> answer{};  ///< To its latest question that has ended.
    std::optional<Error> failure{};  ///< Or else this.
    bool is_of_other_release = false;
    std::optional<Instant> asked_at{};  ///< While a question is open.
    Instant answered_at{};
    Instant due_at{};
    bool was_asked_before_choice = false;
    bool is_settled = false;

    [[nodiscard]] bool is_silent(Instant now) const {
      return asked_at && now - *asked_at >= kSourceSilence;
    }
  };

  void choose(const Holder& holder, Instant now);
  void settle(Seed& seed);
  [[nodiscard]] Seed* find_other_offer(std::uint8_t Report::*quality, Instant now);
  [[nodiscard]] bool is_choice_reported(std::uint8_t Report::*quality, Instant now) const;
  [[nodiscard]] bool is_a_lost_part(const Report& report) const;
  [[nodiscard]] bool has_version(const Seed& seed) const;
  [[nodiscard]] bool has_choice(const Seed& seed) const;
  [[nodiscard]] std::string describe(const Seed& seed, Instant now) const;

  std::vector<Seed> seeds_;
  std::uint64_t version_;
  std::size_t next_;
  std::size_t unsettled_ = 0;
  std::optional<Holder> choice_;
  Instant chosen_at_{};
  std::vector<OfferId> lost_;  // The choices before this one.
  std::optional<Holder> dissenter_;
  std::vector<Address> holders_;
};

}  // namespace stile::weights
