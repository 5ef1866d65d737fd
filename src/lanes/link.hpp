// One connection of one lane: a stream of bytes to a node that has the cluster
// key. It knows nothing of what they mean.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "lanes/faulty_socket.hpp"
#include "lanes/handshake.hpp"
#include "lanes/sealer.hpp"
#include "lanes/unsealer.hpp"

namespace stile::lanes {

class Link {
 public:
  /// `sought` is for a dialler.
  Link(Handshake::Role role, Socket socket, const Credentials& credentials,
       const FaultTable& faults, const Path& path, ChunkBuffers& buffers,
       const Sought& sought = {});

  /// Takes the handshake as far as it will go. To be called whenever what
  /// interest() named has happened, or the faults have changed.
  void service();

  /// Both give zero for "not now", and for a link that has failed. The last
  /// `lendable` slices of a write are the caller's own pages (see seal.hpp).
  [[nodiscard]] std::size_t read(std::span<const MutableBytes> into);
  [[nodiscard]] std::size_t write(std::span<const Bytes> from, std::size_t lendable = 0);

  /// Whether bytes have arrived since this was last asked that read() could not pass on yet.
  [[nodiscard]] bool take_activity() { return unsealer_ && unsealer_->take_activity(); }
  /// The last read was short, though there may be more (see Unsealer).
  [[nodiscard]] bool stopped_at_chunk() const { return unsealer_ && unsealer_->stopped_at_chunk(); }
  /// From any thread, once the link is admitted.
  [[nodiscard]] bool has_unread_bytes() const {
    return (unsealer_ && unsealer_->has_unread_bytes()) || stream_.has_unread_bytes();
  }
  void trim() {
    if (sealer_) sealer_->trim();
    if (unsealer_) unsealer_->trim();
  }

  [[nodiscard]] bool may_read() const { return !failure_ && admitted(); }
  [[nodiscard]] bool may_write() const { return !failure_ && may_send(); }
  [[nodiscard]] bool admitted() const { return !handshake_ || handshake_->admitted(); }
  [[nodiscard]] const std::optional<Error>& failure() const { return failure_; }

  /// The failure is that the handshake changed on its way.
  [[nodiscard]] bool handshake_damaged() const { return handshake_ && handshake_->damaged(); }

  /// What to wait for, given what the link's user is waiting for.
  [[nodiscard]] Interest interest(Interest wanted) const;

  /// Once the link is admitted.
  [[nodiscard]] SocketAddress peer_name() const {
    return stream_.path().peer.value_or(SocketAddress{});
  }
  /// The one that the two ends agreed on, from when the link may be written.
  [[nodiscard]] std::uint16_t version() const { return version_; }
  /// For a dialler, once: who admitted it.
  [[nodiscard]] std::unique_ptr<Answerer> take_answerer() { return std::move(answerer_); }
  void identify(const Path& path) { stream_.identify(path); }
  [[nodiscard]] const FaultySocket& stream() const { return stream_; }

 private:
  std::size_t checked(Transfer transfer);
  void shake_hands();
  void write_handshake();
  [[nodiscard]] bool may_send() const { return !handshake_ || handshake_->may_send(); }

  Handshake::Role role_;
  std::uint16_t version_ = 0;
  FaultySocket stream_;
  ChunkBuffers& buffers_;
  std::unique_ptr<Handshake> handshake_;  // Until both ends have had their say.
  std::unique_ptr<Answerer> answerer_;
  std::unique_ptr<Sealer> sealer_;
  std::unique_ptr<Unsealer> unsealer_;
  std::optional<Error> failure_;
};

}  // namespace stile::lanes
