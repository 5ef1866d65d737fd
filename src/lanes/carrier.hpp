// What moves a link's bytes after its handshake, in place of the handshake's own TCP connection.
//
// It is beneath the headers and the injected faults, so every kind of link is signed, encrypted and
// tested alike. The TCP connection stays open and silent, and its end is the end of the stream.
// tests/lanes/link_suite.cpp is what a new kind must pass.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "lanes/socket.hpp"
#include "lanes/terms.hpp"

namespace stile::lanes {

/// No call waits for a device or for the network.
class Carrier {
 public:
  enum class Stage : std::uint8_t {
    busy,      ///< Being set up.
    open,      ///< It has its parameters, and has yet to be joined.
    joined,    ///< It can move bytes.
    declined,  ///< It cannot be had for this connection, which is to go on by TCP.
    failed,    ///< And the connection with it.
  };

  Carrier() = default;
  Carrier(const Carrier&) = delete;
  Carrier& operator=(const Carrier&) = delete;
  virtual ~Carrier() = default;

  [[nodiscard]] virtual Stage stage() const = 0;
  /// Never all zeros.
  [[nodiscard]] virtual LinkParameters parameters() const = 0;
  virtual void join(const LinkParameters& peer) = 0;
  /// Why it was declined or has failed, or a transfer has given kFailed.
  [[nodiscard]] virtual std::string failure() const = 0;
  /// It was declined for want of something that may come free.
  [[nodiscard]] virtual bool met_a_shortage() const = 0;
  static constexpr int kFailed = ENOLINK;

  // As the Socket's, once it has joined. Bytes are always copied.
  [[nodiscard]] virtual IoResult read(std::span<const MutableBytes> into, std::size_t limit) = 0;
  [[nodiscard]] virtual IoResult write(std::span<const Bytes> from, std::size_t limit) = 0;
  /// From any thread. If it comes upon a failure, its user is woken.
  [[nodiscard]] virtual std::size_t unread_bytes() = 0;
  /// As far as is known. What arrived before that can still be read.
  [[nodiscard]] virtual bool has_failed() const = 0;

  /// Its user is woken once either is so, which may be at once.
  virtual void watch(bool readable, bool writable) = 0;
  /// Its last call. Unless the socket aborts on close, what it has taken is still delivered, if
  /// that is quick, and the socket is closed after that.
  virtual void finish(Socket socket) noexcept = 0;
};

/// A lane's source of carriers. Any thread may use it.
class CarrierPort {
 public:
  /// It is called from any thread, also at each change of stage, and must not block.
  using Wake = std::function<void()>;

  CarrierPort() = default;
  CarrierPort(const CarrierPort&) = delete;
  CarrierPort& operator=(const CarrierPort&) = delete;
  virtual ~CarrierPort() = default;

  [[nodiscard]] virtual LinkKind kind() const = 0;
  /// `local` is the lane's address. Given its `peer`, it joins that by itself.
  [[nodiscard]] virtual std::unique_ptr<Carrier> open(const SocketAddress& local,
                                                      const std::optional<LinkParameters>& peer,
                                                      Wake wake) = 0;
  /// For a connection that was declined for a shortage. True if that is over, so that it should end
  /// and be dialled again. Only as many are told so as there is room for.
  [[nodiscard]] virtual bool grant_another_try() = 0;
};

}  // namespace stile::lanes
