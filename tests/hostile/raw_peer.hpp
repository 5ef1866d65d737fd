// A connection that says whatever a test tells it to. Its calls block. Once it has shaken
// hands, it seals what it sends and takes the seals off what it receives.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "lanes/handshake.hpp"
#include "os/file.hpp"
#include "protocol/wire.hpp"

namespace stile::test {

template <typename T>
Bytes bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

/// The hello of an endpoint that no target has met.
[[nodiscard]] protocol::wire::Hello new_hello();

class RawPeer {
 public:
  /// Has a descriptor, but no connection yet.
  RawPeer();
  explicit RawPeer(const SocketAddress& to) : RawPeer() { connect(to); }
  explicit RawPeer(os::File accepted) : socket_(std::move(accepted)) {}
  void connect(const SocketAddress& to, const std::optional<SocketAddress>& from = {});

  /// Ignores a hang-up; the next receive finds it.
  void send(Bytes bytes);
  /// Leaves the other end in the middle of a chunk.
  void send_all_but_a_byte(Bytes bytes);
  /// Seals them even without a handshake, as a target that had let it in would expect.
  void send_sealed(Bytes bytes);
  /// Sends without reading until the other end has taken nothing for a while,
  /// or has had it all. Says how much went.
  std::size_t send_until_stuck(Bytes bytes);
  /// Tells the other end that nothing more will come.
  void finish_sending();

  /// False if the other end hung up first.
  [[nodiscard]] bool receive(MutableBytes into);
  [[nodiscard]] bool was_hung_up_on() const;
  [[nodiscard]] bool has_unread_bytes() const;
  /// All that the other end says until it hangs up.
  std::vector<std::byte> receive_to_end();

  /// Plays the dialler's part honestly, but for the name that it may claim. True if admitted.
  [[nodiscard]] bool shake_hands(const ClusterKey& key, const Address& name = {});
  /// Plays either part.
  [[nodiscard]] bool shake_hands(lanes::Handshake::Role role,
                                 const lanes::Credentials& credentials);
  [[nodiscard]] bool shake_hands(lanes::Handshake& handshake);
  /// What came with the acceptor's proof.
  [[nodiscard]] std::optional<protocol::wire::Preview> preview() const { return preview_; }
  /// By default, begins a new endpoint's session. True if welcomed.
  [[nodiscard]] bool say_hello(const protocol::wire::Hello& hello = new_hello());
  /// Skips to the next acknowledgement, unless the other end hangs up.
  [[nodiscard]] std::optional<protocol::wire::Ack> receive_ack();
  /// The same for any type, and gives its body.
  [[nodiscard]] std::optional<std::vector<std::byte>> receive_frame(protocol::wire::FrameType type);

  /// Its side of the handshake, as an eavesdropper has it.
  [[nodiscard]] Bytes recording() const { return recording_; }

 private:
  [[nodiscard]] bool receive_bare(MutableBytes into);
  /// Takes a chunk's worth off `bytes`, to be sent.
  void queue(Bytes& bytes);

  os::File socket_;
  std::vector<std::byte> recording_;
  std::optional<protocol::wire::Preview> preview_;
  bool sealing_ = false;
  lanes::Signet sending_;
  lanes::Signet receiving_;
  std::uint64_t seals_sent_ = 0;
  std::uint64_t seals_received_ = 0;
  std::vector<std::byte> unsent_;
  std::deque<std::byte> unsealed_;
};

}  // namespace stile::test
