// An endpoint that records what is asked of it and what it answers.
//
// Work is issued in steps. A step is a few calls, of which the last has a tag.
// It leaves an "issue" record before its first call and a "done" record after
// its last completion.
#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <span>
#include <string_view>
#include <thread>
#include <vector>

#include "client.hpp"
#include "record.hpp"
#include "stile/endpoint.hpp"

namespace history {

enum class Tagged : bool { no, yes };

struct Outcome {
  stile::Errc code = stile::Errc::ok;  ///< Of the first completion that failed.
  std::vector<std::uint64_t> values;   ///< Of the completions before it.

  [[nodiscard]] bool ok() const { return code == stile::Errc::ok; }
};

class Stream {
 public:
  /// Runs when the step's buffers are free, and adds what it sees to the "done" record.
  using Witness = std::function<void(const Outcome&, Record& done)>;

  Stream(Client& client, unsigned target, Kind kind);

  [[nodiscard]] std::uint32_t id() const { return id_; }
  /// The "issue" record of the next step, to be filled in and passed to begin().
  [[nodiscard]] Record step(std::string_view what, const Window& window) const;
  void begin(const Record& issue);
  /// Flushes first, unless the step's last call was accepted with a tag.
  void end(Witness witness = {});

  /// For a buffer that outlasts every step. It stays exposed for as long as the stream.
  void expose(std::span<std::byte> buffer);

  void put(std::span<const std::byte> from, stile::RemoteAddress to, Tagged tagged = Tagged::no);
  void put(std::span<const stile::Put> puts, Tagged tagged = Tagged::no);
  void get(std::span<std::byte> into, stile::RemoteAddress from, Tagged tagged = Tagged::no);
  void get(std::span<const stile::Get> gets, Tagged tagged = Tagged::no);
  void atomic(const stile::Atomic& atomic, Tagged tagged = Tagged::no);
  void fence();
  /// Applies `atomic` after everything before it: half the time by a fence, half by its own flag.
  void signal(stile::Atomic atomic, Tagged tagged);

  /// Issues `atomic` untagged from another thread, which must be joined before end().
  [[nodiscard]] std::jthread repeat_alongside(const stile::Atomic& atomic, std::uint64_t count);

  /// A step of its own that changes nothing. Waits for its outcome.
  void knock(const Window& window);
  /// A step of its own.
  void reset(const Window& window, Witness witness);
  /// Closes the endpoint with whatever is outstanding, and makes a new one.
  void reconnect(stile::Address peer);

  /// Both take completions the moment that they come.
  void pause(std::chrono::nanoseconds time);
  void drain();
  /// Takes those that have come.
  void poll() { take({}); }

  [[nodiscard]] const stile::Address& peer() const { return endpoint_.peer(); }
  [[nodiscard]] std::size_t outstanding() const { return steps_.size(); }
  /// Whether a step since the last reset has failed.
  [[nodiscard]] bool failed() const { return failed_; }

 private:
  struct Step {
    std::uint64_t number = 0;
    std::uint64_t completions_due = 0;
    bool ends_in_tag = false;
    bool ended = false;
    Witness witness;
    Outcome outcome;
    stile::Errc refusal = stile::Errc::ok;
    std::uint64_t successes_after_error = 0;
    std::uint64_t releases = 0;
    std::uint64_t try_agains = 0;
    std::int64_t longest_call_at_ns = 0;
    std::int64_t longest_call_ns = 0;
  };

  stile::Endpoint connect(const stile::Address& peer);
  void timed(const std::function<void()>& call);
  bool offer(Tagged tagged, const std::function<stile::Status(stile::OptionalTag)>& call);
  void submit(Tagged tagged, const std::function<stile::Status(stile::OptionalTag)>& call);
  std::size_t take(std::chrono::nanoseconds timeout);
  void accept(const stile::Completion& completion);
  void finish_steps();

  Client& client_;
  const std::uint32_t id_;
  Dice dice_;
  stile::CompletionQueue completions_;
  std::vector<stile::Exposure> exposures_;
  stile::Endpoint endpoint_;
  std::deque<Step> steps_;
  std::uint64_t next_step_ = 0;
  std::uint64_t fresh_since_step_ = 0;
  std::uint64_t tags_issued_ = 0;
  std::uint64_t tags_completed_ = 0;
  bool failed_ = false;
};

}  // namespace history
