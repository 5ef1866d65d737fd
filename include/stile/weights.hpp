// One version of a set of named tensors, sent to a whole fleet (docs/weights.md).
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "stile/address.hpp"
#include "stile/doorbell.hpp"
#include "stile/error.hpp"
#include "stile/process_local.hpp"

namespace stile {

class Node;
namespace weights {
class Engine;
struct Record;
}  // namespace weights

/// Named bytes, on the host or within one allocation of a CUDA device. The name is copied.
struct OfferedTensor {
  std::string_view name;
  std::span<const std::byte> memory;
};
struct FetchedTensor {
  std::string_view name;
  std::span<std::byte> memory;
};

/// What a tensor's bytes mean. It is copied. If both an offer and a fetch give a tensor one, they
/// must be the same. With no `element`, or as a flat array of "uint8", it is plain bytes, which
/// match any tensor of their size.
struct TensorType {
  std::string_view element;  ///< As NumPy and torch name it, such as "bfloat16".
  std::span<const std::uint64_t> shape;
};

struct FetchOptions {
  /// It fails after so long with no progress, which includes the wait for a seed to offer.
  std::chrono::nanoseconds timeout = std::chrono::seconds(30);
};

/// Copies stand for the same offer, and any thread may use them. Dropping them does not end it.
class Offer {
 public:
  explicit Offer(std::shared_ptr<weights::Record> record);

  /// Once this returns, no peer reads the tensors again, and they may change. It never waits for
  /// the network. It fails as Region::revoke() does, on a GPU that has hung, and with
  /// invalid_argument if a peer has found that the tensors changed too early, which closed it.
  Status close() const;
  /// By close(), by a later offer or fetch, with its Weights, or since its tensors had changed.
  [[nodiscard]] bool is_closed() const;

 private:
  detail::ProcessLocal<weights::Record> record_;
};

/// Copies stand for the same fetch, and any thread may use them. Dropping them does not end it.
///
/// **After success it goes on serving,** so the tensors must not be freed until it is closed. They
/// may change: no peer takes a changed byte, and it closes once one has met any. After a failure it
/// is closed already, and they may hold any mix of old and new bytes. Either way nothing more
/// lands, unless a GPU has hung: see device.hpp.
class Fetch {
 public:
  explicit Fetch(std::shared_ptr<weights::Record> record);

  [[nodiscard]] bool done() const;
  /// Sleeps until it is done. With ok, the tensors hold every byte of an offer of that version
  /// that one of its own seeds had, and no seed that answered had another.
  ///
  ///     try_again          The time ran out first, and the fetch goes on.
  ///     invalid_argument   The offer has other names, sizes or types. Nothing was written.
  ///                        Or two seeds have different offers of that version, or all run 0.4.0,
  ///                        or the caller changed the tensors while they were being filled.
  ///     not_found          No seed had that version within the timeout. Nothing was written.
  ///     peer_failed        No node that answered had the rest within the timeout.
  ///     cancelled          By cancel(), close(), or a later offer or fetch.
  ///     device_failed      A GPU that holds some of the tensors has hung.
  [[nodiscard]] Status wait(
      std::chrono::nanoseconds timeout = std::chrono::nanoseconds::max()) const;

  /// It falls only if the fetch begins again, from another offer.
  [[nodiscard]] std::uint64_t landed_bytes() const;
  [[nodiscard]] std::uint64_t total_bytes() const;
  /// The node that it reads from, or last did.
  [[nodiscard]] std::optional<Address> source() const;

  /// On return it is done. One that has succeeded goes on serving.
  void cancel() const;
  /// Cancels it, and then does as Offer::close().
  Status close() const;
  [[nodiscard]] bool is_closed() const;

 private:
  detail::ProcessLocal<weights::Record> record_;
};

/// A node's offers and fetches. No call waits for the network, and any thread may make them. A call
/// that is refused with invalid_argument has changed nothing.
///
/// **A node holds one version of a name.** An offer or a fetch first closes the last of that name,
/// and any other whose memory it would write, or that is writing its memory. So no peer reads a
/// mix.
///
/// It has one thread. In a forked child it, and all that came from it, gives `closed`.
class Weights {
 public:
  static constexpr std::size_t kMaxNameBytes = 255;
  static constexpr std::size_t kMaxTensorNameBytes = 1024;
  static constexpr std::size_t kMaxTensors = 1U << 18U;
  static constexpr std::size_t kMaxSeeds = 4096;

  /// A node can have one at a time. `node` must not be moved or destroyed until close(), nor must
  /// `doorbell`, which rings after each fetch is done.
  [[nodiscard]] static Result<Weights> open(Node& node, Doorbell* doorbell = nullptr);
  Weights(Weights&&) noexcept = default;
  Weights& operator=(Weights&& other) noexcept;
  ~Weights();

  /// Lets every admitted peer fetch the tensors, which must not change until the offer is closed.
  /// It reads them once before it returns, for digests, so no peer takes a byte that has changed.
  [[nodiscard]] Result<Offer> offer(std::string_view name, std::span<const OfferedTensor> tensors,
                                    std::uint64_t version);
  /// The same, with a type for each tensor.
  [[nodiscard]] Result<Offer> offer_typed(std::string_view name,
                                          std::span<const OfferedTensor> tensors,
                                          std::span<const TensorType> types, std::uint64_t version);

  /// Fills `into`, whose names and sizes must be the offer's, in any order. Two of them may be the
  /// same memory if they are in the offer too, but none may overlap otherwise.
  ///
  /// A seed is any node that offers or fetches that version, or soon will. One that answers is
  /// enough, but each is asked, so one that is dead holds up success for two seconds from the
  /// start. A seed may have restarted since its address was given out, if it has fixed ports.
  [[nodiscard]] Result<Fetch> fetch(std::string_view name, std::span<const Address> seeds,
                                    std::span<const FetchedTensor> into, std::uint64_t version,
                                    const FetchOptions& options = {});
  /// The same, with a type for each tensor.
  [[nodiscard]] Result<Fetch> fetch_typed(std::string_view name, std::span<const Address> seeds,
                                          std::span<const FetchedTensor> into,
                                          std::span<const TensorType> types, std::uint64_t version,
                                          const FetchOptions& options = {});

  /// Closes every offer and fetch. The destructor does the same.
  void close();

 private:
  explicit Weights(std::shared_ptr<weights::Engine> engine);
  detail::ProcessLocal<weights::Engine> engine_;
};

}  // namespace stile
