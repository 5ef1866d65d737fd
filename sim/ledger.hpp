// One endpoint's history: what was issued, what has touched the target's memory and
// what the caller was told. Most promises are statements about these three.
//
// It shares no logic with the protocol. It numbers pieces by itself, and when it is
// told that one has touched memory, it looks at the bytes.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/origin.hpp"
#include "sim/machine.hpp"
#include "sim/memory.hpp"

namespace stile::sim {

class Ledger {
 public:
  Ledger(World& world, const Keys& keys, Machine& machine, std::size_t origin);

  // ledger.cpp: what the application does.
  /// Gives the request a buffer and a tag. Buffers are never used twice.
  /// A list needs no addresses yet. `is_whole` says whether the origin will keep it so.
  [[nodiscard]] protocol::Request issue(protocol::Request request, bool is_whole);
  void fence() { epoch_ = pieces_.size(); }
  [[nodiscard]] OptionalTag flush(bool tagged);
  [[nodiscard]] OptionalTag reset(bool tagged);
  void cancel() { give_up(Errc::cancelled); }
  void give_up(Errc cause);
  /// The last call was the last of a train that was due then.
  void end_train(Instant due) { calls_.back().train_due = due; }

  // ledger_memory.cpp: what the target does.
  /// `bytes` of `memory` were just read or written, reputedly for this piece.
  void touched(Memory& memory, protocol::Sequence sequence, Bytes bytes);

  // ledger_identity.cpp: which process does what, and when.
  /// A dial has reached it, or a handle names it.
  void note_process(std::uint64_t incarnation);
  [[nodiscard]] bool has_met_several() const;
  /// A read is about to bring whatever has arrived of these straight to their places.
  void exposed(protocol::Range puts);
  /// That read has returned.
  void withdrawn(protocol::Range puts);

  // ledger_calls.cpp: calls, notifications and soft refusals.
  void handled(Memory& memory, Service service, Bytes request, const CallResult& result);
  /// The target has no room for its notifications until then.
  void withheld(Instant until);
  [[nodiscard]] Instant withheld_until() const { return withheld_until_; }
  /// The origin has learned what became of it. A refused piece moves without touching memory.
  void settled(protocol::Sequence piece);

  // ledger_outcomes.cpp: what the origin says.
  void failed(const protocol::Origin::Failure& failure);
  void completed(std::uint64_t retired, std::span<const Completion> completions);
  /// The origin's socket is reading these.
  void sending(Bytes bytes);
  /// Part of a get's reply is being copied to the caller's buffer.
  void landing(protocol::Sequence get);
  /// The same, from a connection's stream. That cannot fail, so no other may do it too.
  void copying(protocol::Sequence get, const void* connection);
  void check_returned_buffers();

  /// The target has crashed, or has forgotten this endpoint.
  void excuse_restart() { restart_excused_ = true; }

  [[nodiscard]] std::size_t length_of(protocol::Sequence piece) const {
    return pieces_.at(protocol::raw(piece)).request.length;
  }
  [[nodiscard]] bool drained() const { return retired_ == calls_.size(); }
  [[nodiscard]] bool stuck() const { return stretches_.back().failure != Errc::ok; }
  [[nodiscard]] std::size_t calls() const { return calls_.size(); }
  /// The same as the origin counts them, with one for each page of a list.
  [[nodiscard]] std::size_t entries() const {
    return calls_.empty() ? 0 : calls_.back().entries_end;
  }
  /// When one of its operations last touched memory or completed.
  [[nodiscard]] Instant moved_at() const { return moved_at_; }
  /// For each train that is over, how long after it was due.
  [[nodiscard]] const std::vector<Duration>& train_times() const { return train_times_; }

 private:
  /// A request, a flush or a reset. Its tag is its index.
  struct Call {
    bool tagged = false;
    bool in_vain = false;  // Issued when an error had stuck.
    std::size_t stretch = 0;
    std::size_t pieces_end = 0;
    std::size_t buffers_end = 0;
    std::size_t entries_end = 0;
    Instant train_due = kNever;
    std::vector<std::uint64_t> table{};  // What the origin has been lent, if it is a list.
  };

  /// Indexed by sequence number.
  struct Piece {
    protocol::Request request;
    std::size_t call = 0;
    std::size_t barrier = 0;
    const std::byte* contents = nullptr;  // Of a put.
    std::size_t written_bytes = 0;
    std::vector<ByteRange>
        written_ahead;  // Beyond those. Only movers and devices write out of order.
    bool applied = false;
    bool refused = false;  // Softly, as what has come after it shows.
    /// What a fetch found, or the hash of each reading of a get that was in order, plus its offset
    /// in the get.
    std::vector<std::uint64_t> results;
    bool exposed = false;      // A read has been aimed at a put's place in the region.
    bool in_mid_copy = false;  // It still is, and began before a reset had ended the put.
    std::size_t resets = 0;    // Its machine's, when it was issued.
    bool landed = false;       // Some of a get's reply is in the caller's buffer.
    const void* copied_by = nullptr;

    // Its reply counts as a part of its batch, and leaves no trace.
    [[nodiscard]] bool is_empty_and_read() const { return applied && request.length == 0; }
  };

  /// From one reset to the next.
  struct Stretch {
    std::size_t first = 0;
    std::size_t applied_below = 0;
    std::size_t overtaken_below = 0;  // Something ordered after these has touched memory.
    std::size_t succeeded_below = 0;  // The caller has been told that these are applied.
    const Memory* memory = nullptr;   // Of the one process that it may reach.
    Errc failure = Errc::ok;
    std::size_t rejected = SIZE_MAX;
    std::size_t doubtful_put = SIZE_MAX;  // The first that reported peer_failed.
    bool error_reported = false;
    std::uint64_t process = 0;  // The first that it has reached or named.
    bool has_several = false;
    std::size_t ended_by = SIZE_MAX;  // Which of its machine's resets.
  };

  OptionalTag record_call(bool tagged, std::size_t count = 1);
  void touched_slice(Memory& memory, std::size_t number, Bytes bytes);
  // ledger_lists.cpp.
  [[nodiscard]] protocol::Request issue_list(protocol::Request list, bool is_whole);
  void touched_pages(Memory& memory, std::size_t number, Bytes bytes);
  void check_pages(std::size_t number);

  [[nodiscard]] bool check_allowed(Memory& memory, std::size_t number);
  void seal(std::size_t stretch);
  void check_reset(std::size_t index, std::uint64_t answerer);
  void check_process(Memory& memory, std::size_t number);
  void check_put(std::size_t number, std::size_t offset, Bytes bytes, MutableBytes shadow);
  void check_atomic(std::size_t number, Bytes word, MutableBytes shadow);
  void check_rejection(const protocol::Request& rejected, Errc code);
  void check_success(std::size_t index, const Completion* completion);
  void check_error(std::size_t index, Errc code);
  [[nodiscard]] Errc judge_rejected_call(std::size_t index, Errc code) const;
  [[nodiscard]] Bytes lend_to_call(protocol::Request& call);
  [[nodiscard]] Bytes lend_slices(protocol::Request& request);
  void check_slices(std::size_t number);
  void note_applied(Stretch& stretch, const Piece& piece);
  void check_result(std::size_t number, const Completion* completion);
  [[nodiscard]] std::size_t first_of_batch(std::size_t index) const;
  [[nodiscard]] bool has_cause(std::size_t number, Errc rejection) const;
  [[nodiscard]] bool may_be_refused(std::size_t number) const;
  void write_off(Stretch& stretch, std::size_t end, Checker checker);
  void check_soft_refusal(std::size_t index, const Completion& completion);
  void note_doubt(std::size_t index);
  [[nodiscard]] std::size_t first_piece(std::size_t call) const {
    return call == 0 ? stretches_.front().first : calls_[call - 1].pieces_end;
  }

  static constexpr std::byte kScribble{0xee};

  World& world_;
  const Keys& keys_;
  Machine& machine_;
  const std::size_t origin_;

  std::vector<Call> calls_;
  std::vector<Piece> pieces_;
  std::deque<std::vector<std::uint64_t>> tables_;  // Of the pieces that are lists.
  std::vector<Stretch> stretches_;
  std::size_t epoch_;
  std::size_t retired_ = 0;
  std::size_t sealed_below_ = 0;  // The caller has been told that a reset has ended these pieces.
  std::map<std::uint64_t, std::size_t> sealed_at_;  // The same, as each process knows it.
  bool restart_excused_ = false;
  Instant moved_at_{};
  Instant withheld_until_{};
  std::vector<Duration> train_times_;

  std::size_t buffers_size_;
  std::unique_ptr<std::byte[]> buffers_;
  std::size_t lent_bytes_ = 0;
  std::size_t returned_bytes_ = 0;
};

[[nodiscard]] inline std::uint64_t hash(Bytes bytes) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

}  // namespace stile::sim
