// The task that serves one accepted link: first the handshake, then the hello
// that says whose lane it is, then that session's channel.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "node/connection.hpp"
#include "node/inbound/origin_watch.hpp"
#include "node/inbound/session.hpp"

namespace stile::node {

class InboundConnection final : public Connection {
 public:
  InboundConnection(Context& context, lanes::Socket socket, unsigned lane);

  /// Before it is adopted, to save the dialler a turn. False if that has gone already.
  [[nodiscard]] bool challenge();

  /// From any thread. It has not yet shown the key and said hello.
  [[nodiscard]] bool is_stranger() const { return stranger_; }
  [[nodiscard]] bool is_vouched_for() const { return vouched_for_; }
  [[nodiscard]] bool has_said_hello() const { return said_hello_; }
  [[nodiscard]] protocol::Incast& incast() const { return context_.incasts.at(first_on_link_); }
  /// From any thread that holds the session's lock.
  [[nodiscard]] protocol::CreditLink credit_link();
  [[nodiscard]] Instant accepted_at() const { return accepted_at_; }
  [[nodiscard]] const SocketAddress& remote() const { return remote_; }
  /// From any thread. Makes a stranger hang up when it next runs. False if it has been told before.
  [[nodiscard]] bool turn_away() { return !turned_away_.exchange(true); }
  /// From any thread that holds the session's lock.
  [[nodiscard]] std::size_t unread_bytes() const { return link_->unread_bytes(); }
  /// Likewise, as in protocol::Sockets.
  [[nodiscard]] protocol::Lender* lender() const;
  [[nodiscard]] bool has_ended_pulls() const;

 private:
  struct HelloFrame {
    std::array<std::byte, protocol::wire::kHelloFrameBytes> bytes{};
    std::size_t received_bytes = 0;
    protocol::SessionId reserved{};  ///< A hello that names it has work behind it.
    bool put_off = false;            ///< It has been answered, and will never have a channel.
  };
  enum class Step : std::uint8_t { nothing, some, all, unwanted };

  /// What has been done without the lock, and the protocol has yet to be told of.
  enum class Untold : std::uint8_t { nothing, read, copy, write };

  Turn take_turn(std::uint32_t events) override;
  void resume() override;
  void detach() override;
  void handle_closing_mover(bool is_stuck) override;
  void trim() override;

  [[nodiscard]] bool receive_hello();
  [[nodiscard]] bool put_off(protocol::wire::Welcome welcome);
  [[nodiscard]] bool awaits_hangup();
  void find_session(const protocol::wire::Hello& hello);
  [[nodiscard]] bool is_recalled(const protocol::wire::Hello& hello) const;
  void attach(const protocol::wire::Hello& hello);
  void end_as_stranger();
  [[nodiscard]] bool must_bring_news();
  [[nodiscard]] bool has_lost_origin(Instant now);
  void refuse(std::string_view reason);
  [[nodiscard]] Step read_what_is_in_hand(Turn& turn);
  [[nodiscard]] Step read(Turn& turn);
  [[nodiscard]] bool read_ahead(Turn& turn);
  void read_until_woken(Turn& turn);
  void end_read(const Session::Access& target, Instant now);
  void note_channel(const Session::Access& target);
  void fill_replies(std::span<protocol::Copy> copies);
  [[nodiscard]] bool pull(Turn& turn);
  [[nodiscard]] bool write(Turn& turn);
  bool charge_for_output(std::size_t capacity);
  void trim_channel();
  [[nodiscard]] Session::Access access() { return Session::Access(*session_, channel_, &woken_); }

  const Instant accepted_at_;
  const std::uint8_t lane_;
  /// Asked for at once: a dialler that is refused resets, and then its socket has no peer.
  const SocketAddress remote_;
  std::atomic<bool> stranger_{true};
  std::atomic<bool> said_hello_{false};
  std::atomic<bool> vouched_for_{false};
  std::atomic<bool> turned_away_{false};
  bool has_a_link_ = false;      // It comes from another machine.
  bool admitted_ = false;        // The session took its hello.
  bool bringing_news_ = false;   // We hang up only to be dialled again.
  bool wants_a_thread_ = false;  // It is an extra stream, and still on the home of its lane.
  bool woken_ = false;           // By our own call into the protocol.
  bool blocked_ = false;
  std::uint8_t first_on_link_ = 0;  // Lanes that have one address have one link.
  protocol::CardLanes card_ = 0;
  const lanes::Credentials* edition_;  // Of our address: the last that its origin is known to have.
  std::unique_ptr<HelloFrame> hello_ = std::make_unique<HelloFrame>();  // Until it has come.

  std::shared_ptr<Session> session_;
  protocol::TargetChannel* channel_ = nullptr;
  [[no_unique_address]] OriginWatch watch_;
  std::uint32_t untold_bytes_ = 0;
  std::uint32_t charged_bytes_ = 0;  // To the session's budget, for the channel's output.
  Untold untold_ = Untold::nothing;
  bool end_counted_ = false;
  bool owes_ = false;  // The channel's, as it was when we last had the lock.
  // So are these.
  bool is_next_ = false;  // It is first in line at a fence, among extra streams.
  std::uint32_t parked_bytes_ = 0;
  std::uint32_t awaited_bytes_ = 0;
  Instant parked_until_ = kNever;
};

}  // namespace stile::node
