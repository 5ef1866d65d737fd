// One ordered stream of operations on one peer's memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "stile/address.hpp"
#include "stile/completion.hpp"
#include "stile/error.hpp"
#include "stile/process_local.hpp"
#include "stile/region.hpp"

namespace stile {

namespace node {
class Outbound;
}

struct Put {
  std::span<const std::byte> from;
  RemoteAddress to;
};

enum class AtomicOp : std::uint8_t { add, swap, compare_swap, bit_and, bit_or, bit_xor };
enum class Width : std::uint8_t { bits32 = 4, bits64 = 8 };

/// A read-modify-write of one aligned word, in the target's byte order. It is
/// atomic with respect to every peer and to the target's own atomic instructions.
struct Atomic {
  AtomicOp op = AtomicOp::add;
  RemoteAddress at;
  std::uint64_t operand = 0;   ///< On a 32-bit word, only the low half counts.
  std::uint64_t expected = 0;  ///< compare_swap stores `operand` if the word equals this.
  Width width = Width::bits64;
  bool fetch = false;  ///< Return the old value in the completion. Needs a tag.
  /// Apply it only after everything issued before it, as if behind a fence, and
  /// never if any of that fails. Unlike a fence it imposes no order on what
  /// follows, though later operations can wait behind it at the origin.
  bool release = false;
};

/// No call here waits for the network, and any number of threads may make them
/// at once. A call that returns an error has issued nothing.
///
/// **Order.** Operations between two fences may be applied in any order. Nothing
/// issued after a fence is visible at the target, even in part, before
/// everything issued before it.
///
/// **Completions** come in the order of issue, for the operations that were given
/// a tag. So a completion speaks for all that was issued before it, tagged or
/// not: their buffers are the caller's again and, if it says ok, they were all
/// applied (all since the last reset, that is). Until then a put's buffer must
/// not change, and a get's must not be used.
///
/// **Errors stick.** After the first operation that fails, every later one fails
/// too, until reset(): in its completion if it was already accepted, otherwise
/// in the call. If an operation is not applied, nothing fenced behind it is.
///
/// **An error need not mean "not applied".** Only a rejection by the target does.
/// After any other, the operation was applied at most once, perhaps in part: when
/// only the answers were lost, a put and the add behind it both report peer_failed,
/// and both have landed. So do not just repeat the add, which would count twice.
/// reset(), and then read the counter.
///
/// **Buffers** must be host memory, readable for a put and writable for a get. As
/// with memcpy(), nothing checks that: a GPU pointer, or memory that is unmapped too
/// soon, can end the process. Slow page faults hold up the whole node; see Region.
///
/// **Destroying an endpoint cancels its work**, since the buffers may be about to go
/// too. Only tagged operations tell of that. A function that puts, adds and lets its
/// endpoint go may deliver nothing: first wait for the last completion, or a flush's.
class Endpoint {
 public:
  explicit Endpoint(std::shared_ptr<node::Outbound> outbound, Birth birth = {});
  Endpoint(Endpoint&&) noexcept = default;
  Endpoint& operator=(Endpoint&& other) noexcept;
  ~Endpoint();

  /// Writes any number of bytes to the peer.
  [[nodiscard]] Status put(std::span<const std::byte> from, RemoteAddress to, OptionalTag tag = {});

  /// Accepts all of `puts` or none, with one completion for the lot. The array
  /// itself is free on return. Each put counts against Config::queue_depth.
  [[nodiscard]] Status put(std::span<const Put> puts, OptionalTag tag = {});

  /// Reads any number of bytes from the peer.
  [[nodiscard]] Status get(std::span<std::byte> into, RemoteAddress from, OptionalTag tag = {});

  /// Applied exactly once, whatever happens to the lanes.
  [[nodiscard]] Status atomic(const Atomic& atomic, OptionalTag tag = {});

  // The usual atomics on 64-bit words.
  [[nodiscard]] Status add(RemoteAddress at, std::uint64_t addend, OptionalTag tag = {}) {
    return atomic({.op = AtomicOp::add, .at = at, .operand = addend}, tag);
  }
  [[nodiscard]] Status fetch_add(RemoteAddress at, std::uint64_t addend, Tag tag) {
    return atomic({.op = AtomicOp::add, .at = at, .operand = addend, .fetch = true}, tag);
  }
  [[nodiscard]] Status swap(RemoteAddress at, std::uint64_t value, Tag tag) {
    return atomic({.op = AtomicOp::swap, .at = at, .operand = value, .fetch = true}, tag);
  }
  [[nodiscard]] Status compare_swap(RemoteAddress at, std::uint64_t expected, std::uint64_t desired,
                                    Tag tag) {
    return atomic({.op = AtomicOp::compare_swap,
                   .at = at,
                   .operand = desired,
                   .expected = expected,
                   .fetch = true},
                  tag);
  }

  /// Orders what was issued before it ahead of what is issued after it. It
  /// takes constant time, sends nothing and cannot fail.
  void fence();

  /// Completes once everything issued before it has. It orders nothing. It is
  /// accepted even after an error, as the way to learn that buffers are free.
  [[nodiscard]] Status flush(Tag tag);

  /// A get of nothing, which needs no region: it completes once the peer has answered it.
  [[nodiscard]] Status ping(Tag tag);

  /// Cancels whatever is outstanding, clears the error and starts afresh with
  /// whichever process has the peer's address now. New operations may follow at
  /// once. Once the reset has completed with ok (or anything after it has),
  /// nothing from before it lands. If it fails, that error sticks.
  [[nodiscard]] Status reset(OptionalTag tag = {});

  /// The error that has stuck, if any. It is set before its completion appears.
  [[nodiscard]] std::optional<Error> error() const;

  /// As it was given to connect(). A snapshot has the lanes that have been learnt since.
  [[nodiscard]] const Address& peer() const;

  /// Cancels whatever is outstanding and hangs up. On return every completion
  /// is in its queue and every buffer is free. The destructor does the same.
  void close();

 private:
  detail::ProcessLocal<node::Outbound> outbound_;
};

}  // namespace stile
