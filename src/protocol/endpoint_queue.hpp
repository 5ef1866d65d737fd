// An endpoint's operations from issue to completion, and its fence.
//
// The queue knows nothing of lanes. A fence is a number, and its flush is over
// when the floor, below which every operation is settled, has reached it. So a
// lane that dies or is replaced in mid-flush moves operations about, and there is
// no mask or count of lanes to patch.
//
// A large request takes a sequence number for each of its pieces when it is issued, but
// is cut into them only as they are about to be sent. So neither memory nor work
// depends on how many bytes are queued.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "protocol/ids.hpp"
#include "protocol/ring.hpp"
#include "protocol/sequence_set.hpp"
#include "protocol/wire.hpp"
#include "stile/completion.hpp"
#include "stile/snapshot.hpp"

namespace stile::protocol {

/// An operation, as the application issued it. A call has its service for a key, its request in
/// `local`, and where its result is to go in `operand`.
struct Request {
  wire::Opcode opcode{};
  AtomicOp atomic{};
  bool release = false;  ///< Its barrier is its own sequence number.
  bool tagged = false;
  bool batch_continues = false;  ///< It shares one outcome with the next request.
  bool page = false;             ///< A put that is to be bulk even if it is short. Not empty.
  /// Zero, or one more than the ordinal of the device that `local` is on. Not empty.
  std::uint8_t device = 0;
  bool strided : 1 = false;  ///< It is one piece, and its two operands hold its strides.
  /// Zero, or the pages of a list. That is one piece and has no device, and its two operands point
  /// to its offsets and its addresses. It counts as so many requests.
  std::uint8_t listed_pages : 7 = 0;
  std::uint64_t tag = 0;
  RemoteAddress at;
  std::uint64_t length = 0;    ///< For an atomic, the width of its word.
  std::byte* local = nullptr;  ///< A put's source or a get's destination.
  std::uint64_t operand = 0;   ///< For a piece, the bytes of the pieces after it.
  std::uint64_t expected = 0;  ///< For a piece, the bytes of the pieces before it.

  void set_strides(Stride here, Stride there) {
    strided = true;
    page = opcode == wire::Opcode::put;
    expected = std::bit_cast<std::uint64_t>(here);
    operand = std::bit_cast<std::uint64_t>(there);
  }
  [[nodiscard]] Stride remote_stride() const {
    return std::bit_cast<Stride>(strided ? operand : 0);
  }
  /// Not for a list.
  [[nodiscard]] Place local_place() const {
    return {local, length, std::bit_cast<Stride>(strided ? expected : 0)};
  }

  /// Makes a list of the request for its first page. Both arrays must last until it has retired.
  void set_pages(std::span<const std::uint64_t> offsets, const std::uint64_t* addresses) {
    listed_pages = offsets.size() & 0x7fU;
    page = opcode == wire::Opcode::put;
    length *= offsets.size();
    operand = std::bit_cast<std::uint64_t>(offsets.data());
    expected = std::bit_cast<std::uint64_t>(addresses);
  }
  [[nodiscard]] bool is_list() const { return listed_pages > 0; }
  [[nodiscard]] std::size_t entries() const { return is_list() ? listed_pages : 1; }
  [[nodiscard]] std::span<const std::uint64_t> remote_offsets() const {
    return {std::bit_cast<const std::uint64_t*>(operand), listed_pages};
  }
  [[nodiscard]] Layout local_layout() const {
    if (!is_list()) return local_place();
    return {{local, length}, length / listed_pages, std::bit_cast<const std::byte*>(expected)};
  }
  /// For a put or a get. A read costs more than a copy of a short slice.
  [[nodiscard]] bool is_worth_a_reference() const {
    const Stride there = remote_stride();
    return local_layout().slice_bytes() >= wire::kMaxInlineBytes &&
           (!there || there.slice_bytes >= wire::kMaxInlineBytes);
  }
};

/// A request, one piece of a large one, or what is left of one that is being cut.
struct Operation : Request {
  Sequence barrier{};
  bool last_piece = true;
  bool awaits_result = false;  ///< No acknowledgement settles a get, fetch or call without it.
  Errc outcome = Errc::ok;
  bool landing = false;  ///< A get has its reply, which is being copied to its buffer.
  bool begun = false;    ///< Its destination may have been written in part, whatever its outcome.
  bool refused = false;  ///< Softly: its outcome is its own.
  bool spoilt = false;   ///< Its device has failed, and it is sent only to be rejected.

  [[nodiscard]] bool is_bulk() const { return page || wire::is_bulk(opcode, length); }
  [[nodiscard]] std::size_t payload_bytes() const {
    return opcode == wire::Opcode::put || opcode == wire::Opcode::get ? length : 0;
  }
};

class EndpointQueue {
 public:
  EndpointQueue(std::size_t piece_bytes, Counters& counters)
      : piece_bytes_(piece_bytes), counters_(counters) {}

  /// Before anything is issued: a rejection will come as refuse(), and not as fail().
  void make_soft() { soft_ = true; }
  [[nodiscard]] bool is_soft() const { return soft_; }

  // Issue. After fail(), whatever is issued fails, until reset().
  /// If memory runs out, nothing has changed.
  void push(const Request& request);
  /// A list, as a request for each page.
  void push_apart(const Request& list);
  /// False if there was nothing to put it behind.
  bool fence();
  [[nodiscard]] bool is_fenced() const { return epoch_.start == tail_; }
  void flush(OptionalTag tag);
  /// Only after fail(). The reset completes when it is acknowledged.
  void reset(OptionalTag tag);

  /// Makes pieces of what is numbered below `end`. Only those below cut_end() may be sent.
  void cut(Sequence end);
  [[nodiscard]] Sequence cut_end() const { return Sequence{operations_.tail()}; }

  // endpoint_staging.cpp: requests that have a device.
  /// The oldest that the device still has to do with, or none.
  struct Unlanded {
    Sequence piece = Sequence::none;  ///< Nothing completes from here on.
    Sequence get = Sequence::none;    ///< Nothing leaves that is fenced behind this.
    friend bool operator==(const Unlanded&, const Unlanded&) = default;
  };
  /// Before the first is pushed.
  void begin_staging();
  struct DevicePiece {
    Sequence sequence{};
    /// Where its bytes are staged. Null fails it, with device_failed, unless it has a `place`.
    std::byte* staged = nullptr;
    Place place{};  ///< On the device, if a mover is to be offered that. Otherwise it is empty.
    bool was_pulled = false;  ///< A get's reply has gone straight there.
  };
  /// The next of their pieces, which may then be cut.
  void supply(const DevicePiece& piece);
  /// For a put that was supplied with only its `place`. Null fails it, unless it has left.
  void supply_bytes(Sequence put, std::byte* staged);
  /// Null unless it has a `place`.
  [[nodiscard]] DevicePiece* device_piece(Sequence sequence) const;
  /// A lane would not lend that put. If it is not staged, it leaves by no lane until it is.
  void need_bytes(Sequence put);
  [[nodiscard]] bool awaits_bytes(Sequence put) const {
    return staging_ && put == staging_->needed && (*this)[put].local == nullptr;
  }
  /// The latest such put, once, or none.
  [[nodiscard]] Sequence take_need();
  /// True if that is news.
  bool set_unlanded(Unlanded oldest);
  [[nodiscard]] Unlanded unlanded() const { return staging_ ? staging_->unlanded : Unlanded{}; }
  /// It is settled with ok, and has not completed.
  [[nodiscard]] bool has_succeeded(Sequence piece) const;
  /// Their replies have not reached the device. True if the error has to stick.
  [[nodiscard]] bool revoke_success(Range gets, Errc reason);
  /// A hung device may yet finish a copy, so no reset that has not completed may say ok. True if
  /// the endpoint must now fail.
  [[nodiscard]] bool spoil_resets();
  /// Whatever has failed from there on gives device_failed. It may be none.
  void blame_device_from(Sequence first);

  // What the target says.
  void acknowledge(Range applied);
  /// The target forgets what it has refused. All that has left is settled.
  void handle_new_era();
  /// The reset, and so all behind it, is held until release_resets() is given `not_before`.
  void acknowledge_reset(Incarnation answerer, Instant not_before);
  void mark_begun(Sequence sequence);
  /// The operation that this result is for, if it still awaits one.
  [[nodiscard]] Operation* awaiting(Sequence sequence);
  /// Each of these two settles an operation that has left, and is not settled.
  void answer(Sequence call, const CallResult& result);
  void refuse(Sequence sequence, Errc reason);
  /// Moves the floor over what has been settled. True if it moved.
  bool raise_floor();

  /// When the first reset that is held may complete, or never.
  [[nodiscard]] Instant held_until() const { return held_until_; }
  void release_resets(Instant now);
  /// Those that have been acknowledged, and have not completed, are held at least until then.
  void hold_resets(Instant until);
  /// What failed before it was cut, and waits for such a reset, must not keep later work uncut.
  /// `in_use` is as for retire(), which comes first.
  void clear_the_way(Sequence in_use);
  /// After fail(). They and all that has succeeded behind them are `cancelled`, and wait no longer.
  void cancel_held_resets();

  /// Gives `first` to the operation at the floor, and `rest` to all after it.
  /// It allocates nothing.
  void fail(Errc first, Errc rest);

  /// Once it has failed and is empty: retires a request, or if null a flush, that was never
  /// queued. That takes no memory. Returns its outcome.
  Errc pass_over(const Request* request);

  /// The outcome of a completion that is made now, given its own. It speaks for the untagged work
  /// before it, and only device_failed says that a buffer may yet be touched.
  [[nodiscard]] Errc tell(Errc own);
  /// Not ok if untagged work has failed since the last completion or successful reset.
  [[nodiscard]] Errc untold() const { return untold_; }

  /// Completes, in order, what is settled and below `in_use`.
  void retire(Sequence in_use, std::vector<Completion>& completions);

  /// From the floor up to cut_end().
  [[nodiscard]] const Operation& operator[](Sequence sequence) const {
    return operations_[raw(sequence)];
  }
  /// All below it has completed, or waits only for a reset that is held.
  [[nodiscard]] Sequence head() const { return Sequence{operations_.head()}; }
  [[nodiscard]] Sequence floor() const { return floor_; }
  [[nodiscard]] Sequence tail() const { return tail_; }
  [[nodiscard]] bool is_settled(Sequence sequence) const;
  [[nodiscard]] bool is_settled(Range range) const;
  /// The range from its first unsettled operation on.
  [[nodiscard]] Range skip_settled(Range range) const;
  /// The oldest get that has no reply yet, or none.
  [[nodiscard]] Sequence oldest_open_get() const {
    return open_gets_.empty() ? Sequence::none : open_gets_.front();
  }

  /// Something needs the target.
  [[nodiscard]] bool is_resetting() const { return resetting_; }
  [[nodiscard]] bool waiting() const { return floor_ < tail() || resetting_; }
  [[nodiscard]] bool empty() const { return operations_.head() == raw(tail_) && markers_.empty(); }
  /// Requests, flushes and resets that have completed, ever. A list counts for each page.
  [[nodiscard]] std::uint64_t retired() const { return retired_; }

  void trim();

 private:
  /// A flush or a reset. It takes no sequence number, and never leaves the origin.
  struct Marker {
    Sequence position{};  // It completes after the operations below this.
    OptionalTag tag;
    bool is_reset = false;
    bool unacknowledged_reset = false;
    Errc outcome = Errc::ok;
    Incarnation answerer{};
    bool refused = false;         // Its failure is soft.
    Instant held_until = kNever;  // Never, if it is not held.
  };

  struct Staging {
    Ring<DevicePiece> pieces;
    std::uint64_t next = 0;  // The first of them that has not been cut.
    Unlanded unlanded;
    Sequence needed = Sequence::none;
    bool has_new_need = false;
  };

  /// It would have been retired, but for a reset that is held.
  struct SetAside {
    Operation operation;
    Sequence first{};
  };

  void give_place(Operation& piece);
  [[nodiscard]] DevicePiece* find_piece(Sequence sequence) const;
  [[nodiscard]] bool may_end_in_a_call(Sequence piece) const;
  [[nodiscard]] std::uint64_t pieces(const Operation& operation) const;
  void settle_all();
  [[nodiscard]] Errc request_outcome() const;
  [[nodiscard]] std::uint64_t request_value(const Operation& last) const;
  void end_request(const Request& last, Errc outcome);
  void retire_operations(Sequence end, std::vector<Completion>& completions);
  void retire_operation(const Operation& operation, std::vector<Completion>& completions);

  std::size_t piece_bytes_;
  Counters& counters_;

  // Every number that has not been retired is in one of these two: an entry a piece
  // below cut_end(), and an entry a request from there up to the tail.
  Ring<Operation> operations_{raw(Sequence::first)};
  Ring<Operation> uncut_;
  std::unique_ptr<Ring<SetAside>> set_aside_;  // Or, rarely, in this. These are below head().
  Sequence tail_ = Sequence::first;
  Sequence last_refused_{};
  Sequence forgotten_refusal_{};            // The last of an earlier era.
  Sequence batch_start_ = Sequence::first;  // Of the one that the next request will be part of.
  Ring<Marker> markers_;
  Ring<Sequence> open_gets_;  // Among the pieces.
  std::unique_ptr<Staging> staging_;

  Epoch epoch_;
  SequenceSet applied_ = SequenceSet::below(Sequence::first);
  Sequence floor_ = Sequence::first;

  Instant held_until_ = kNever;
  bool soft_ = false;
  bool resetting_ = false;
  Errc stuck_ = Errc::ok;          // What newcomers get.
  Errc request_error_ = Errc::ok;  // The first among the pieces of the request being retired.
  bool request_refused_ = false;   // That error is a soft refusal.
  bool request_begun_ = false;     // Some of it has changed memory, at one end or the other.
  Errc untold_ = Errc::ok;
  std::uint64_t retired_ = 0;
};

}  // namespace stile::protocol
