// How the two ends of a new connection prove to each other that they have the
// cluster key. It only turns bytes into bytes; a Link moves them.
//
//     acceptor -> dialler   Challenge   a nonce
//     dialler -> acceptor   Response    its name, a nonce, a MAC over both messages
//     acceptor -> dialler   Verdict     a MAC over the same, under another label
//
// The dialler may send behind its response without waiting for the verdict.
#pragma once

#include <array>
#include <cstdint>

#include "stile/address.hpp"
#include "stile/config.hpp"
#include "stile/error.hpp"
#include "values/bytes.hpp"

namespace stile::lanes {

/// Of everything that crosses a lane, the protocol's frames included.
inline constexpr std::uint16_t kWireVersion = 1;

struct Credentials {
  ClusterKey key;      ///< All zeros on a node without one.
  SocketAddress name;  ///< The first lane of the node's address.
  bool seals = false;  ///< What it sends on the links that it dials is a sealed stream.
};

class Handshake {
 public:
  enum class Role : std::uint8_t { dialler, acceptor };

  using Nonce = std::array<std::uint8_t, 16>;
  using Mac = std::array<std::uint8_t, 32>;

  struct Preamble {
    std::array<char, 6> magic = {'S', 'T', 'I', 'L', 'E', '\n'};
    std::uint16_t version = kWireVersion;
  };
  struct Challenge {
    Preamble preamble;
    Nonce nonce{};
  };
  struct Response {
    Preamble preamble;
    SocketAddress name;
    std::uint16_t sealed = 0;
    Nonce nonce{};
    Mac mac{};
  };
  struct Verdict {
    Mac mac{};  ///< All zeros if the response was wrong.
  };
  static_assert(sizeof(Challenge) == 24 && sizeof(Response) == 76 && sizeof(Verdict) == 32);

  /// The credentials must outlive it.
  Handshake(Role role, const Credentials& credentials);
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;

  /// What is to be written. After a failure it may hold a parting word.
  [[nodiscard]] Bytes output() const { return output_; }
  void wrote(std::size_t count) { output_ = output_.subspan(count); }

  /// Where the next bytes go: never more than belong to the handshake.
  [[nodiscard]] MutableBytes input() const { return input_; }
  [[nodiscard]] Status received(std::size_t count);

  /// The other end has proved that it has the key.
  [[nodiscard]] bool admitted() const { return step_ == Step::done; }
  /// Our own part is written, so other bytes may follow.
  [[nodiscard]] bool may_send() const {
    return (step_ == Step::verdict || step_ == Step::done) && output_.empty();
  }
  /// For an acceptor, once admitted.
  [[nodiscard]] const SocketAddress& dialler_name() const { return response_.name; }
  [[nodiscard]] bool dialler_seals() const { return response_.sealed != 0; }

 private:
  enum class Step : std::uint8_t { challenge, response, verdict, done, failed };  // Awaited.

  [[nodiscard]] Status advance();
  [[nodiscard]] Mac sign(char label) const;

  const Credentials& credentials_;
  Step step_;
  Challenge challenge_;
  Response response_;
  Verdict verdict_;
  Bytes output_;
  MutableBytes input_;
};

}  // namespace stile::lanes
