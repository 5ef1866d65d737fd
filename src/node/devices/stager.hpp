// An endpoint's puts from a GPU's memory, and its gets into it.
//
// The protocol sees only host memory. Each piece of such a request is given a place there before it
// may be cut: a put's once its bytes have been copied in, and a get's at once. A get completes only
// when its bytes have been copied on. Copies run a few megabytes ahead of the lanes.
//
// A piece that a mover may reach is also offered where it is. Such a get is copied on only if its
// reply came as bytes, and such a put is copied in only once a lane has declined to lend it.
#pragma once

#include <bitset>
#include <deque>
#include <list>
#include <memory>
#include <vector>

#include "node/context.hpp"
#include "node/devices/copy_pump.hpp"
#include "protocol/origin.hpp"

namespace stile::node {

class Outbound;

/// Under its endpoint's lock, apart from what a CopyClient is told.
class Stager final : public CopyClient {
 public:
  Stager(Outbound& outbound, protocol::Origin& origin) : outbound_(outbound), origin_(origin) {}

  /// In place of Origin::issue(), for a request that has a device.
  void issue(const protocol::Request& request);
  /// After every call to the origin. If memory runs out, it fails the origin.
  void advance() noexcept;
  /// The story behind the last device_failed that was this end's own.
  [[nodiscard]] const Error& failure() const { return failure_; }

  [[nodiscard]] std::shared_ptr<CopyClient> share() override;
  void handle_copy(memory::EndedCopy& ended) override;
  void handle_free_buffer() override;

 private:
  /// What is left of a request whose pieces are not all in chunks yet.
  struct Unstaged {
    protocol::Sequence first{};
    Place place;
    CopyPump* pump = nullptr;  ///< Null if none could be started.
    bool is_get = false;
    bool after_fence = false;
    bool is_offered = false;  ///< To movers.
  };

  struct EndLoan {
    void operator()(CopyPump* pump) const { pump->end_long_loan(); }
  };

  /// Consecutive pieces that go one way, for one device: one buffer's worth.
  struct Chunk {
    enum class State : std::uint8_t {
      in_place,  ///< Puts whose bytes no lane has needed.
      to_read,   ///< Puts whose copy needs a buffer.
      reading,
      in_use,    ///< By the protocol.
      to_write,  ///< Gets that have their replies, and whose copy needs a buffer.
      writing,
      written,
    };

    protocol::Range pieces;
    CopyPump* pump = nullptr;
    bool is_get = false;
    bool is_offered = false;
    State state = State::to_read;
    bool supplied = false;     ///< The protocol has been told of its places, or never will be.
    bool lacks_bytes = false;  ///< It was supplied in place, and has not been since.
    bool failed = false;
    std::vector<memory::DevicePages> pages{};  ///< One for each piece.
    std::size_t bytes = 0;
    /// The places are in the pinned buffer if it has a loan, and otherwise on the heap.
    std::unique_ptr<CopyPump, EndLoan> loan{};
    memory::PinnedBuffer pinned{};
    std::unique_ptr<std::byte[]> heap{};

    [[nodiscard]] bool holds_callers_memory() const;
  };

  [[nodiscard]] CopyPump* pump_for(int ordinal);
  void watch_hung_gets() noexcept;
  void drop_what_is_over() noexcept;
  void heed_need();
  void cut_chunks();
  [[nodiscard]] Chunk cut_chunk();
  void find_places(Chunk& chunk);
  void start_copies();
  void start_copy(Chunk& chunk);
  void skip_settled(Chunk& chunk) const;
  [[nodiscard]] bool is_to_be_written(protocol::Sequence get) const;
  [[nodiscard]] std::vector<memory::DevicePages> pack_replies(const Chunk& chunk,
                                                              std::byte* to) const;
  void end_copy(Chunk& chunk, memory::EndedCopy& ended);
  void fail(Chunk& chunk, Errc code) noexcept;
  [[nodiscard]] bool supply();
  void supply(Chunk& chunk);
  [[nodiscard]] bool hold_back() noexcept;

  Outbound& outbound_;
  protocol::Origin& origin_;
  CopyPump* last_pump_ = nullptr;  // The node's context keeps them all.
  std::deque<Unstaged> unstaged_;
  std::list<Chunk> chunks_;           // In the order of their pieces.
  std::bitset<UINT8_MAX> hung_;       // The devices that may yet finish one of its gets.
  protocol::Sequence unsent_{};       // The origin's, when it was last asked what it needs.
  std::size_t read_ahead_bytes_ = 0;  // So much more is staged before a lane asks for it.
  Error failure_{Errc::device_failed};
};

}  // namespace stile::node
