// The target against an origin that has been admitted, and then says anything on
// any number of connections. Whatever it says, the target touches only memory that
// a valid key and its rights open, holds a bounded amount, and comes to rest.
#include "protocol/target.hpp"

#include <deque>
#include <list>
#include <set>

#include "guarded_memory.hpp"
#include "handlers.hpp"
#include "input.hpp"
#include "lender.hpp"
#include "protocol/credits/scheduler.hpp"
#include "support/forged_frames.hpp"

namespace stile::fuzz {
namespace {

using namespace protocol;

constexpr Incarnation kIncarnation{7};
constexpr SessionId kSession{9};
constexpr std::size_t kRegionBytes = 3 * wire::kMaxInlineBytes;
constexpr std::size_t kBudgetBytes = 24 << 10;
constexpr std::size_t kMaxConnections = 6;
constexpr Tuning kTuning{.held_bytes = 16 << 10,
                         .release_bytes = 4 << 10,
                         .unsent_reply_bytes = 4 << 10,
                         .credit_bytes = 5 << 10};

/// More of them than a channel can pin at once. A region's key is its index.
constexpr std::array kRights = {Rights::all,  Rights::all,    Rights::all, Rights::write,
                                Rights::read, Rights::atomic, Rights::none};

class Memory final : public Regions, public StagingBudget {
 public:
  Memory() {
    for (const Rights rights : kRights) {
      Entry& entry = entries_.emplace_back();
      entry.view = {RegionKey{entries_.size() - 1}, entry.memory.bytes(), rights};
      if (rights == Rights::read) entry.memory.freeze();
      if (rights == Rights::none) entry.memory.seal();
    }
  }
  ~Memory() { STILE_CHECK(borrowed_bytes_ == 0 && !any_pinned()); }

  RegionView* pin(RegionKey key) override {
    if (raw(key) >= entries_.size() || entries_[raw(key)].revoked) return nullptr;
    ++entries_[raw(key)].pins;
    return &entries_[raw(key)].view;
  }
  void unpin(RegionView& region, bool signalled) override {
    Entry& entry = entries_[raw(region.key)];
    STILE_CHECK(entry.pins > 0 && (!signalled || allows(region.rights, Rights::atomic)));
    if (--entry.pins == 0 && entry.revoked) entry.memory.seal();
  }
  const RegionView& revoke(std::size_t index) {
    entries_[index].revoked = true;
    if (entries_[index].pins == 0) entries_[index].memory.seal();
    return entries_[index].view;
  }
  [[nodiscard]] bool any_pinned() const {
    return std::ranges::any_of(entries_, [](const Entry& entry) { return entry.pins > 0; });
  }

  /// A place that the socket is about to fill.
  void check_writable(MutableBytes slice) const {
    for (const Entry& entry : entries_) {
      const MutableBytes memory = entry.view.memory;
      if (slice.data() < memory.data() || slice.data() >= memory.data() + memory.size()) continue;
      STILE_CHECK(entry.pins > 0 && allows(entry.view.rights, Rights::write));
      STILE_CHECK(slice.data() + slice.size() <= memory.data() + memory.size());
    }
  }

  [[nodiscard]] std::size_t borrowed_bytes() const { return borrowed_bytes_; }
  bool borrow(std::size_t bytes) override {
    if (bytes > kBudgetBytes - borrowed_bytes_) return false;
    borrowed_bytes_ += bytes;
    return true;
  }
  void repay(std::size_t bytes) override {
    STILE_CHECK(bytes <= borrowed_bytes_);
    borrowed_bytes_ -= bytes;
  }

 private:
  struct Entry {
    GuardedMemory memory{kRegionBytes};
    RegionView view;
    unsigned pins = 0;
    bool revoked = false;
  };
  std::deque<Entry> entries_;
  std::size_t borrowed_bytes_ = 0;
};

struct Connection {
  bool is_called = false;  ///< By the scheduler of credits.
  TargetChannel* channel = nullptr;
  ByteQueue unread;                      ///< Sent by the origin.
  std::span<const MutableBytes> slices;  ///< Of the read under way, if any.
  std::span<const Copy> copies;          ///< Under way, likewise.
  ByteQueue answers;                     ///< Sent by the target.
  EchoingLender lender;
  std::vector<Pull*> pulls;

  [[nodiscard]] bool in_call() const { return !slices.empty() || !copies.empty(); }
};

class Attack final : Sockets, BootClock {
 public:
  explicit Attack(Input input) : input_(input) {}

  void run() {
    while (!input_.empty()) {
      if (connections_.empty() || input_.one_in(12)) connect();
      act(*std::next(connections_.begin(), static_cast<int>(input_.below(connections_.size()))));
      if (!input_.one_in(4)) serve_wakeups();
      check_bounds();
    }
    while (!connections_.empty()) hang_up(connections_.front());
    check_bounds();
  }

 private:
  std::size_t unread_bytes(const TargetChannel& channel) override {
    return channel.driver == nullptr ? 0 : static_cast<Connection*>(channel.driver)->unread.size();
  }

  Lender* lender(const TargetChannel& channel) override {
    return movers_ ? &static_cast<Connection*>(channel.driver)->lender : nullptr;
  }

  CreditLink credit_link(const TargetChannel& channel) override {
    const auto wake = [](void* driver) { static_cast<Connection*>(driver)->is_called = true; };
    return credits_ ? CreditLink{&scheduler_, {wake, channel.driver}} : CreditLink();
  }

  void send_demand(Connection& connection) {
    const std::uint64_t sent = input_.near(input_.below(64) << 10U);
    wire::append_frame(connection.unread, wire::FrameType::demand,
                       wire::Demand{.sent = sent,
                                    .wanted = sent + input_.near(input_.below(64) << 10U),
                                    .train_from = input_.near(0)});
  }

  Duration boot_time() override { return now_.time_since_epoch(); }

  void act(Connection& connection) {
    switch (input_.below(movers_ ? 23 : 18)) {
      case 0:
        return hang_up(connection);
      case 1:
        garbled_ = true;
        return connection.unread.append(input_.take(input_.below(64)));
      case 2:
        if (credits_) send_demand(connection);
        return wire::append_frame(connection.unread, wire::FrameType::probe,
                                  wire::Probe{Sequence{input_.near(raw(floor_))}});
      case 3:
        memory_.revoke(input_.below(kRights.size()));
        return;
      case 4:
        now_ += input_.below(100) * 1ms;
        handlers_.set_room(now_.time_since_epoch() / 1ms % 2 == 0);
        if (!connection.in_call()) target_.trim(*connection.channel);
        return;
      case 5:
      case 6:
        return write(connection, input_.one_in(2) ? input_.below(64) : SIZE_MAX);
      case 7:
      case 8:
        return begin_read(connection);
      case 9:
      case 10:
      case 11:
        begin_read(connection);
        return end_read(connection, input_.one_in(2) ? input_.below(4096) : SIZE_MAX);
      case 12:
      case 13:
      case 14:
        return begin_copy(connection);
      case 18:
        wire::append_mover_frame(connection.unread, input_.take(input_.below(40)));
        return;
      case 19:
      case 20:
        return begin_pulls(connection);
      case 21:
      case 22:
        return end_pull(connection);
      default:
        return send_bundle(connection);
    }
  }

  void connect() {
    if (connections_.size() == kMaxConnections) return;
    if (input_.one_in(8)) era_ = successor(era_);
    ByteQueue frame;
    wire::append_frame(
        frame, wire::FrameType::hello,
        wire::Hello{.incarnation = input_.one_in(16) ? input_.any<Incarnation>() : kIncarnation,
                    .session = input_.one_in(16) ? input_.any<SessionId>() : kSession,
                    .start = Sequence{input_.near(raw(floor_))},
                    .era = input_.one_in(16) ? input_.any<Era>() : era_,
                    .generation = static_cast<Generation>(input_.near(++dialled_)),
                    .keep = static_cast<Generation>(input_.below(dialled_ % 256 + 1)),
                    .lane = static_cast<LaneId>(input_.near(input_.below(3))),
                    .soft = raw(era_) % 2 == 0,
                    .asks_for_credit = dialled_ % 3 != 0});
    // A driver hangs up on a hello that does not decode. A stale one takes its place here.
    const wire::Hello hello = wire::decode_hello(frame.bytes()).value_or(wire::Hello{});
    Connection& connection = connections_.emplace_back();
    connection.channel = &target_.handle_hello(hello);
    connection.channel->driver = &connection;
    write(connection, SIZE_MAX);
  }

  wire::Descriptor draw_operation() {
    const auto opcode = static_cast<wire::Opcode>(
        input_.one_in(64) ? input_.below(256) : input_.below(raw(wire::Opcode::get_strided) + 1));
    const bool moves_bytes = opcode != wire::Opcode::atomic && opcode != wire::Opcode::fetch;
    const std::size_t length = moves_bytes ? input_.below(4) * 1100 : 4 + 4 * input_.below(2);
    const std::size_t offset = input_.one_in(4) ? kRegionBytes - length
                                                : (wire::is_call(opcode) ? 1 : 8) * input_.below(8);
    return {
        .opcode = opcode,
        .atomic = static_cast<AtomicOp>(input_.one_in(64) ? input_.below(256) : input_.below(6)),
        .barrier_distance = static_cast<std::uint16_t>(input_.near(0)),
        .length = static_cast<std::uint32_t>(input_.one_in(8) ? input_.near(length) : length),
        .key = RegionKey{input_.near(0)},
        .offset = input_.one_in(8) ? input_.near(offset) : offset};
  }

  /// Makes lists of some of them, and gives their offsets. Only in some inputs, so that the others
  /// of the corpus mean what they did.
  std::vector<std::uint64_t> make_lists(std::span<wire::Descriptor> operations) {
    if (!lists_) return {};
    std::vector<std::uint64_t> offsets(std::array{2, 4, 5, 11, 1, 44}.at(input_.below(6)));
    for (std::uint64_t& offset : offsets)
      offset = input_.one_in(8) ? input_.near(kRegionBytes - 550) : 275 * input_.below(4);
    for (wire::Descriptor& operation : operations) {
      if (input_.one_in(3)) continue;
      operation.opcode = input_.one_in(3) ? wire::Opcode::get_list : wire::Opcode::put_list;
      operation.offset = operation.length / offsets.size();
      if (input_.one_in(16)) operation.offset = input_.near(operation.offset);
    }
    return offsets;
  }

  void send_bundle(Connection& connection) {
    std::vector<wire::Descriptor> operations(1 + input_.below(6));
    for (wire::Descriptor& operation : operations) operation = draw_operation();
    const Sequence first{input_.near(raw(input_.one_in(3) ? floor_ : next_))};
    next_ = first + operations.size();
    for (Sequence number = first; number != next_; ++number) numbers_sent_.insert(number);
    const Sequence confirmed{input_.one_in(8) ? input_.near(raw(floor_)) : raw(floor_)};
    const bool flush = !input_.one_in(4);
    const auto is_strided = [](const wire::Descriptor& each) {
      return each.opcode >= wire::Opcode::put_strided;
    };
    Stride stride;
    if (std::ranges::any_of(operations, is_strided)) {
      stride.slice_bytes = static_cast<std::uint32_t>(
          input_.near(1100 / std::array{1, 2, 4, 5, 20, 25}.at(input_.below(6))));
      stride.step_bytes =
          static_cast<std::uint32_t>(input_.near(stride.slice_bytes * (1 + input_.below(6))));
    }
    const std::vector<std::uint64_t> offsets = make_lists(operations);
    const Reference source = movers_ ? draw_reference(input_) : Reference();
    for (wire::Descriptor& operation : operations) {
      if (movers_ && operation.length > wire::kMaxInlineBytes && !input_.one_in(4))
        operation.atomic = wire::kByReference;
    }
    test::append_bundle(connection.unread, {first, confirmed}, operations, flush, input_.near(0),
                        stride, movers_ ? &source : nullptr, offsets);
  }

  void begin_pulls(Connection& connection) {
    if (connection.in_call()) return;
    while (Pull* const pull = target_.poll_pull(*connection.channel, 4 << 10, now_))
      connection.pulls.push_back(pull);
  }

  /// Its bytes land only now, even if the channel has been closed.
  void end_pull(Connection& connection) {
    if (connection.in_call() || connection.pulls.empty()) return;
    std::swap(connection.pulls.at(input_.below(connection.pulls.size())), connection.pulls.back());
    Pull& pull = *connection.pulls.back();
    connection.pulls.pop_back();
    make_reads(pull, [&](MutableBytes slice) {
      memory_.check_writable(slice);
      std::ranges::fill(slice, test::kForgedByte);
    });
    target_.end_pull(*connection.channel, pull, !input_.one_in(8), now_);
  }

  void begin_read(Connection& connection) {
    fill_replies(connection);
    if (!connection.in_call()) connection.slices = target_.begin_read(*connection.channel, now_);
  }

  /// The bytes land only now, after whatever the other connections did meanwhile.
  void end_read(Connection& connection, std::size_t limit) {
    if (connection.slices.empty()) return;
    std::size_t count = 0;
    for (const MutableBytes slice : std::exchange(connection.slices, {})) {
      memory_.check_writable(slice);
      const std::size_t taken = std::min({slice.size(), connection.unread.size(), limit - count});
      std::copy_n(connection.unread.bytes().data(), taken, slice.data());
      connection.unread.consume(taken);
      count += taken;
    }
    target_.end_read(*connection.channel, count, now_);
  }

  void begin_copy(Connection& connection) {
    if (!connection.in_call()) connection.copies = target_.begin_copy(*connection.channel);
  }

  /// The regions are read only now, likewise. One that may not be is sealed.
  void fill_replies(Connection& connection) {
    for (begin_copy(connection); !connection.copies.empty(); begin_copy(connection)) {
      for (const Copy& copy : std::exchange(connection.copies, {})) {
        std::copy(copy.from.begin(), copy.from.end(), copy.to);
      }
      target_.end_copy(*connection.channel);
    }
  }

  void write(Connection& connection, std::size_t limit) {
    fill_replies(connection);
    if (connection.in_call()) return;
    const Bytes offered = target_.begin_write(*connection.channel, now_);
    if (offered.empty()) return;
    const Bytes taken = offered.first(std::min(limit, offered.size()));
    connection.answers.append(taken);
    target_.end_write(*connection.channel, taken.size());

    for (;;) {
      wire::Frame frame = wire::peek_frame(connection.answers.bytes());
      STILE_CHECK(frame.state != wire::Frame::State::malformed);
      if (frame.state == wire::Frame::State::incomplete) return;
      if (wire::Ack ack; frame.header.type == wire::FrameType::ack && wire::take(frame.body, ack)) {
        floor_ = ack.floor;
      }
      connection.answers.consume(frame.size());
    }
  }

  void hang_up(Connection& connection) {
    end_read(connection, SIZE_MAX);
    target_.handle_closed(*connection.channel, now_);
    connections_.remove_if([&](const Connection& other) { return &other == &connection; });
  }

  /// No bytes move here, so wakeups that went on for ever would be a thread that spins.
  void serve_wakeups() {
    for (Connection& each : connections_) {
      if (std::exchange(each.is_called, false)) begin_read(each);
    }
    for (int served = 0; TargetChannel* channel = target_.poll_wakeup(); ++served) {
      STILE_CHECK(served < 1000);
      Connection& connection = *static_cast<Connection*>(channel->driver);
      if (connection.in_call()) continue;
      if (channel->is_closed()) {
        hang_up(connection);
        continue;
      }
      begin_read(connection);
      end_read(connection, 0);
      begin_pulls(connection);
      write(connection, 0);
    }
  }

  void check_bounds() const {
    constexpr std::size_t kFrameBytes = sizeof(wire::Header) + wire::kMaxBodyBytes;
    OriginSnapshot origin;
    target_.describe(origin);
    STILE_CHECK(origin.held_operations <= kTuning.held_bytes / sizeof(wire::Descriptor));
    // However often a number is sent, it is held once, and only while its origin is here.
    STILE_CHECK(garbled_ || origin.held_operations <= numbers_sent_.size());
    STILE_CHECK(!connections_.empty() || memory_.borrowed_bytes() == 0);
    bool in_call = false;
    for (const Connection& connection : connections_) {
      in_call |= connection.in_call() || (movers_ && connection.channel->uses_regions());
      STILE_CHECK(connection.channel->input.size() <= 3 * kFrameBytes);
      STILE_CHECK(connection.channel->output.size() <=
                  kTuning.unsent_reply_bytes + kRegionBytes + kFrameBytes / 4);
    }
    // A pin that outlasted its read or its copy would let this origin hold up a revocation.
    STILE_CHECK(in_call || !memory_.any_pinned());
  }

  Input input_;
  const bool movers_ = has_movers(input_);
  const bool lists_ = has_lists(input_);
  Memory memory_;
  Handlers handlers_{kTuning.credit_bytes};
  const bool credits_ = input_.rest().size() % 4 == 1;
  CreditScheduler scheduler_{{.piece_bytes = 1 << 10,
                              .trickle_time = {},
                              .least_contenders = 0,
                              .sample_time = 1ms,
                              .sample_pieces = 0}};
  Target target_{{kIncarnation, memory_, memory_, *this, handlers_, *this}, kSession, kTuning};
  std::list<Connection> connections_;
  Instant now_{1h};
  std::set<Sequence> numbers_sent_;
  bool garbled_ = false;  // Raw bytes may have named others.

  // What an honest origin would know, so that lies can stay close to the truth.
  Era era_{1};
  std::uint32_t dialled_ = 0;
  Sequence floor_ = Sequence::first;
  Sequence next_ = Sequence::first;
};

}  // namespace

void run(Input input) {
  Attack(input).run();
}

}  // namespace stile::fuzz
