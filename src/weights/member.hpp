// One node's part in sending one version. It has no sockets, threads or clock.
#pragma once

#include <optional>
#include <utility>

#include "weights/follower.hpp"
#include "weights/relay.hpp"

namespace stile::weights {

class Member {
 public:
  struct Fetching {
    Duration timeout{};
    Instant progressed_at{};  ///< The timeout counts from then.
    std::uint64_t random = 0;
  };
  enum class State : std::uint8_t {
    fetching,
    handing_over,  ///< It has every byte, and its heir soon will.
    whole,
    timed_out,  ///< It does nothing more.
  };

  /// The offer itself.
  explicit Member(Stock stock) : stock_(std::move(stock)), state_(State::whole) {}
  /// A fetch of the stock's offer. It deals with members of that one alone.
  Member(Stock stock, Fetching fetching, Instant now);

  /// It is for this name and version.
  void handle(const Address& from, const Message& message, Instant now);

  /// Of a fetch: a seed that has the offer, with its incarnation.
  void add_seed(const Address& seed);

  [[nodiscard]] std::optional<Source> source() const;
  [[nodiscard]] std::optional<ByteRange> next_read(Instant now);
  /// Of the oldest read of the source's present era.
  void handle_landed(Instant now) { follower_->handle_landed(stock_, now); }
  void handle_failed_read() { follower_->handle_failed_read(stock_); }
  /// That read has failed too: this chunk of it is not what was offered.
  void handle_mismatch(std::size_t chunk);
  /// A chunk of its own prefix, of which a follower has said that.
  [[nodiscard]] std::optional<std::size_t> take_dispute() { return std::exchange(disputed_, {}); }

  /// After each batch of events, and at the deadline.
  void advance(Instant now);
  [[nodiscard]] Instant deadline() const;
  /// Tells its neighbours that it is going.
  void stop();
  [[nodiscard]] std::vector<Letter> take_letters() { return std::exchange(stock_.outbox, {}); }

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] const Stock& stock() const { return stock_; }
  // Of a fetch.
  [[nodiscard]] Instant progressed_at() const { return follower_->progressed_at(); }
  [[nodiscard]] bool is_cut_off(Instant now) const { return follower_->is_cut_off(now); }
  /// Any of its asks has been, so peers can dial this node.
  [[nodiscard]] bool has_been_answered() const { return has_been_answered_; }

 private:
  void handle_answer(const Address& from, const Message& message, Instant now);
  [[nodiscard]] bool is_fellow(const Header& header) const;

  Stock stock_;
  State state_;
  Relay relay_;
  std::optional<Follower> follower_;
  Duration timeout_{};
  std::uint64_t announced_bytes_ = 0;
  Instant handover_ends_at_{};
  bool has_been_answered_ = false;
  std::optional<std::size_t> disputed_;
};

/// The answer of a node that has no member for that ask.
[[nodiscard]] Letter decline(const Address& from, const Message& ask);

}  // namespace stile::weights
