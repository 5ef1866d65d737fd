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
    std::vector<Address> seeds;
    Duration timeout{};
    std::uint64_t ties = 0;  ///< Of its own layout.
    std::uint64_t random = 0;
  };
  /// A member of some other offer under this name and version.
  struct Stranger {
    Address address;
    OfferId offer;
    Catalogue catalogue;
  };
  enum class State : std::uint8_t {
    fetching,
    handing_over,  ///< It has every byte, and its heir soon will.
    whole,
    // In these it does nothing more.
    unlike,       ///< The names or sizes of stranger() are not these.
    unlike_ties,  ///< These tensors share memory, and not as those of stranger() do.
    outlived,     ///< Its offer seems lost, and stranger() has another whole.
    timed_out,
  };

  /// The offer itself.
  explicit Member(Stock stock) : stock_(std::move(stock)), state_(State::whole) {}
  Member(Stock stock, Fetching fetching, Instant now);

  /// It is for this name and version.
  void handle(const Address& from, const Message& message, Instant now);

  void hear_of(const Address& member) { stock_.roster.add(member); }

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
  [[nodiscard]] const Stranger& stranger() const { return stranger_; }
  /// The last that a peer has said it holds instead.
  [[nodiscard]] std::optional<std::uint64_t> other_version() const { return other_version_; }

 private:
  void handle_answer(const Address& from, const Message& message, Instant now);
  void meet(const Address& from, const Header& header, Instant now);
  [[nodiscard]] bool suits(const Header& header) const;
  [[nodiscard]] bool is_fellow(const Header& header) const;

  Stock stock_;
  State state_;
  Relay relay_;
  std::optional<Follower> follower_;
  Duration timeout_{};
  std::uint64_t ties_ = 0;
  std::uint64_t announced_bytes_ = 0;
  Instant handover_ends_at_{};
  Stranger stranger_;
  std::optional<std::uint64_t> other_version_;
  std::optional<std::size_t> disputed_;
};

/// The answer of a node that has no member for that ask.
[[nodiscard]] Letter decline(const Address& from, const Message& ask,
                             std::optional<std::uint64_t> other_version);

}  // namespace stile::weights
