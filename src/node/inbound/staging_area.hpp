// What the node holds, over all its origins, for operations that came early.
//
// That is nothing until a lane stalls, and then a whole window at once, while a train
// waits. So large pieces go into huge pages, which are kept for as long as they are used.
//
// A peer, over all its endpoints, may take no more than it leaves free. So one that takes
// all it can gets half, and the others still find room. (This is the "dynamic threshold"
// by which a switch shares its buffer among ports.) Names are free for the claiming, so all that
// come from one host may take no more than three times what they leave.
//
// The buffers of answers that peers have yet to read are bounded by the same rule, apart.
#pragma once

#include <atomic>
#include <bitset>
#include <cstddef>
#include <map>
#include <optional>
#include <tuple>

#include "node/mutex.hpp"
#include "node/threads/task.hpp"
#include "os/pages.hpp"
#include "protocol/held_operations.hpp"
#include "stile/address.hpp"

namespace stile::node {

class StagingArea final : public Task {
  struct Account {
    std::atomic<std::size_t> held_bytes{0};
    std::atomic<std::size_t> answer_bytes{0};
    std::size_t shares = 0;
  };
  using Sum = std::atomic<std::size_t> Account::*;
  struct ByAddress {
    bool operator()(const SocketAddress& a, const SocketAddress& b) const {
      return std::tie(a.port, a.ip) < std::tie(b.port, b.ip);
    }
  };

 public:
  using Host = decltype(SocketAddress::ip);

  /// One session's way to the accounts of its peer, and of the host that it came from.
  class Share final : public protocol::StagingBudget {
   public:
    Share(StagingArea& area, const SocketAddress& peer, const Host& host = {});
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share();

    [[nodiscard]] const Host& host() const { return of_host_->first; }

    bool borrow(std::size_t bytes) override { return add(&Account::held_bytes, bytes, kBytes); }
    void repay(std::size_t bytes) override { subtract(&Account::held_bytes, bytes); }
    std::byte* take_slot() override { return area_.take_slot(); }
    void return_slot(std::byte* slot) override { area_.return_slot(slot); }

    [[nodiscard]] bool borrow_for_answers(std::size_t bytes) {
      return add(&Account::answer_bytes, bytes, kAnswerBytes);
    }
    void repay_for_answers(std::size_t bytes) { subtract(&Account::answer_bytes, bytes); }
    /// A third of that room has gone, so the rest is best spread over many connections.
    [[nodiscard]] bool is_short_for_answers() const {
      return claimed(&Account::answer_bytes) > kAnswerBytes / 3;
    }

   private:
    [[nodiscard]] bool add(Sum sum, std::size_t bytes, std::size_t limit_bytes);
    void subtract(Sum sum, std::size_t bytes);
    /// What all have taken, and what this peer and its host must leave free.
    [[nodiscard]] std::size_t claimed(Sum sum) const;

    StagingArea& area_;
    std::map<SocketAddress, Account, ByAddress>::iterator of_peer_;
    std::map<Host, Account>::iterator of_host_;
  };

  [[nodiscard]] std::byte* take_slot();
  void return_slot(std::byte* slot);

  /// Gives back the pages that have not been used since the last run.
  Next run(std::uint32_t events) override;

 private:
  static constexpr std::size_t kBytes = 256 << 20;
  static constexpr std::size_t kAnswerBytes = 768 << 20;
  static constexpr std::size_t kSlotBytes = protocol::wire::kMaxPieceBytes;
  static constexpr std::size_t kSlots = kBytes / kSlotBytes;
  static constexpr std::size_t kSlotsPerPage = kHugePageBytes / kSlotBytes;
  using Slots = std::bitset<kSlots>;

  void release_all_but(const Slots& kept) const;

  Account of_all_;

  Mutex mutex_;
  std::map<SocketAddress, Account, ByAddress> accounts_;  // Of the peers that have a share,
  std::map<Host, Account> hosts_;                         // and of their hosts.
  std::optional<MappedPages> pages_;
  // The lowest free slot is taken first, so what is not needed is mostly at the end.
  Slots taken_;
  Slots used_;  // Since the last run.
  Slots resident_;
  std::size_t first_free_ = 0;  // None before this one is.
  bool releasing_ = false;
};

}  // namespace stile::node
