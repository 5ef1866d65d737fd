// The origin against a target that says anything. It may be lied to about what was
// applied, but each operation still has one outcome, in order; a put's buffer is
// never written; and no buffer is used beyond its bounds or after its completion.
#include "protocol/origin.hpp"

#include <bit>
#include <deque>
#include <list>
#include <map>

#include "guarded_memory.hpp"
#include "input.hpp"
#include "lender.hpp"
#include "support/forged_frames.hpp"

namespace stile::fuzz {
namespace {

using namespace protocol;

constexpr std::size_t kPieceBytes = 2200;

constexpr std::array kOpcodes = {wire::Opcode::put,   wire::Opcode::get,  wire::Opcode::atomic,
                                 wire::Opcode::fetch, wire::Opcode::call, wire::Opcode::notify};

struct Connection {
  OriginChannel* channel = nullptr;
  std::span<const Bytes> slices;  ///< Of the write under way, if any.
  ByteQueue unread;               ///< Sent by the target.
  EchoingLender lender;
  std::vector<Pull*> pulls;
};

class Attack {
 public:
  explicit Attack(Input input) : input_(input) {
    origin_.turn_to(watch_, 0, {}, now_);
    if (input_.rest().size() % 3 == 0) origin_.make_soft();
  }

  void run() {
    while (!input_.empty()) {
      if (connections_.empty() || input_.one_in(3)) {
        act_as_application();
      } else {
        act_as_target(
            *std::next(connections_.begin(), static_cast<int>(input_.below(connections_.size()))));
      }
      serve_wakeups();
      take_completions();
    }
    origin_.close();
    while (!connections_.empty()) hang_up(connections_.front());
    take_completions();
    STILE_CHECK(completed_ == buffers_.size() && origin_.idle());
  }

 private:
  /// Everything that is issued has a buffer, and its tag is that buffer's index.
  Tag next_tag(std::size_t buffer_bytes = 0) {
    buffers_.emplace_back(buffer_bytes);
    return {buffers_.size() - 1};
  }

  void act_as_application() {
    switch (input_.below(13)) {
      case 0:
        origin_.reset(next_tag());
        break;
      case 1:
        origin_.flush(next_tag());
        break;
      case 2:
        origin_.fence();
        break;
      case 3: {
        EndpointSnapshot snapshot;
        origin_.describe(snapshot);
        origin_.trim();
        break;
      }
      case 4:
      case 5:
        for (auto ticks = input_.below(32); ticks > 0 && origin_.deadline() != kNever; --ticks) {
          now_ = std::max(now_, origin_.deadline()) + input_.below(2) * 90ms;
          if (now_ >= watch_.deadline()) std::ignore = watch_.poll(now_);
          origin_.heed_watch(now_);
          origin_.handle_timeout(now_);
        }
        break;
      default:
        issue(kOpcodes[input_.below(kOpcodes.size())]);
    }
    origin_.handle_issued(now_);
  }

  /// A call's buffer is for its result, and a notification's has its bytes.
  void issue_call(wire::Opcode opcode) {
    const bool notifies = opcode == wire::Opcode::notify;
    const Tag tag =
        next_tag(notifies ? input_.below(3) * kMaxNotificationBytes / 2 : sizeof(CallResult));
    const MutableBytes buffer = buffers_.back().bytes();
    if (notifies) buffers_.back().freeze();
    origin_.issue({.opcode = opcode,
                   .release = true,
                   .tagged = true,
                   .tag = tag.value,
                   .length = notifies ? buffer.size() : 0,
                   .local = buffer.data(),
                   .operand = notifies ? 0 : std::bit_cast<std::uint64_t>(buffer.data())});
  }

  /// Its table is freed when it completes.
  void issue_list(wire::Opcode opcode) {
    const std::size_t count = 2 + 2 * input_.below(2);
    const std::size_t page_bytes = piece_bytes_ / count / (1 + input_.below(2));
    const Tag tag = next_tag(count * page_bytes);
    GuardedMemory& words =
        tables_.try_emplace(tag.value, 2 * count * sizeof(std::uint64_t)).first->second;
    const MutableBytes buffer = buffers_.back().bytes();
    auto* const table = reinterpret_cast<std::uint64_t*>(words.bytes().data());
    for (std::size_t at = 0; at < count; ++at) {
      table[at] = at;
      table[count + at] =
          std::bit_cast<std::uint64_t>(&buffer[buffer.size() - (at + 1) * page_bytes]);
    }
    if (opcode != wire::Opcode::get) buffers_.back().freeze();
    Request list{.opcode = opcode,
                 .tagged = true,
                 .tag = tag.value,
                 .length = page_bytes,
                 .local = std::bit_cast<std::byte*>(table[count])};
    list.set_pages({table, count}, &table[count]);
    origin_.issue(list);
  }

  void issue(wire::Opcode opcode) {
    if (wire::is_call(opcode)) return issue_call(opcode);
    const bool moves_bytes = opcode == wire::Opcode::put || opcode == wire::Opcode::get;
    if (moves_bytes && lists_ && !input_.one_in(3)) return issue_list(opcode);
    const std::size_t length = moves_bytes ? input_.below(5) * kPieceBytes / 2 : 8;
    const Tag tag = next_tag(length);
    if (opcode != wire::Opcode::get) buffers_.back().freeze();
    origin_.issue({.opcode = opcode,
                   .tagged = true,
                   .page = opcode == wire::Opcode::put && length > 0 && tag.value % 2 == 0,
                   .tag = tag.value,
                   .length = length,
                   .local = moves_bytes ? buffers_.back().bytes().data() : nullptr});
  }

  void act_as_target(Connection& connection) {
    const std::size_t action = input_.below(movers_ ? 22 : 16);
    if (action > 18) return move_pulls(connection);
    if (action == 0) return hang_up(connection);
    if (action == 1) return begin_write(connection);
    begin_write(connection);
    end_write(connection, action == 2 ? input_.below(4096) : SIZE_MAX);
    if (action < 6) return;

    const std::size_t frame_at = connection.unread.size();
    if (action == 6) {
      connection.unread.append(input_.take(input_.below(64)));
    } else if (action == 7 || !connection.channel->is_up()) {
      send_welcome(connection.unread);
    } else if (action < 12) {
      send_ack(connection.unread);
    } else if (action == 12) {
      send_outcome(connection.unread);
    } else if (action == 13 && credits_) {
      wire::append_frame(connection.unread, wire::FrameType::credit,
                         wire::BulkCredit{.limit = input_.near(input_.below(32) * kPieceBytes),
                                          .quantum_bytes = static_cast<std::uint32_t>(
                                              input_.near(input_.below(3) * kPieceBytes))});
    } else if (action == 13) {
      wire::append_frame(connection.unread, wire::FrameType::results,
                         wire::Fetched{draw_sequence(), 1});
    } else if (action < 16) {
      send_reply(connection.unread);
    } else if (action == 16) {
      const Bytes message = input_.take(input_.below(40));
      if (!wire::append_mover_frame(connection.unread, message)) return;
    } else {
      const std::size_t places = lists_ ? input_.below(4) : 1;
      wire::append_frame(connection.unread, wire::FrameType::reply,
                         wire::Reply{.sequence = draw_sequence(), .by_reference = 1},
                         places * sizeof(Reference));
      for (std::size_t at = 0; at < places; ++at)
        connection.unread.append_value(draw_reference(input_));
    }
    if (action != 6 && input_.one_in(4)) add_credit(connection.unread, frame_at);
    read(connection, input_.one_in(8) ? input_.below(64) : SIZE_MAX);
  }

  Sequence draw_sequence() { return Sequence{input_.near(input_.below(32))}; }

  void send_welcome(ByteQueue& out) {
    const auto name = [this] { return input_.one_in(16) ? input_.below(4) : 1; };
    wire::append_frame(out, wire::FrameType::welcome,
                       wire::Welcome{.incarnation = Incarnation{name()},
                                     .session = SessionId{name()},
                                     .verdict = static_cast<wire::Verdict>(
                                         input_.one_in(4) ? input_.below(5) : 0)});
  }

  void send_ack(ByteQueue& out) {
    const bool rejects = input_.one_in(8);
    const auto lanes = static_cast<std::uint8_t>(input_.one_in(3) ? input_.near(3) : 0);
    const wire::Ack ack{.floor = draw_sequence(),
                        .rejected = rejects ? draw_sequence() : Sequence::none,
                        .reason = static_cast<Errc>(rejects ? input_.below(16) : 0),
                        .lanes = lanes,
                        .answers_probe = lanes > 0 && input_.one_in(2)};
    const std::size_t ranges = input_.below(3);
    const std::size_t report_bytes =
        lanes == 0 ? 0 : sizeof(Duration) + lanes * sizeof(wire::LaneReport);
    wire::append_frame(out, wire::FrameType::ack, ack, ranges * sizeof(Range) + report_bytes,
                       ranges);
    for (std::size_t at = 0; at < ranges; ++at)
      out.append_value(Range{draw_sequence(), draw_sequence()});
    if (lanes == 0) return;
    now_ += input_.below(4) * 1ms;
    out.append_value(input_.one_in(8) ? input_.any<Duration>() : now_.time_since_epoch());
    auto connection = connections_.begin();
    for (unsigned lane = 0; lane < lanes; ++lane) {
      out.append_value(draw_report(*connection->channel));
      if (++connection == connections_.end()) connection = connections_.begin();
    }
  }

  wire::LaneReport draw_report(const OriginChannel& channel) {
    return {.arrived_bytes = input_.near(channel.progress.written_bytes() * input_.below(5) / 4),
            .quiet_us = input_.one_in(2) ? 0U : UINT32_MAX,
            .generation = static_cast<Generation>(input_.near(raw(channel.generation))),
            .lane = static_cast<LaneId>(input_.near(raw(channel.lane))),
            .busy = input_.one_in(4),
            .pull_is_overdue = movers_ && input_.one_in(4)};
  }

  void add_credit(ByteQueue& out, std::size_t frame_at) {
    wire::Header header = wire::peek_frame(out.bytes().subspan(frame_at)).header;
    header.credit = true;
    header.body_bytes += sizeof(std::uint64_t);
    out.append_value(input_.near(input_.below(16) << 10U));
    out.overwrite(frame_at, header);
  }

  void send_outcome(ByteQueue& out) {
    const wire::Outcome outcome{
        .sequence = draw_sequence(),
        .kind = static_cast<wire::Outcome::Kind>(input_.below(4)),
        .code = static_cast<Errc>(input_.below(16)),
        .size = static_cast<std::uint8_t>(input_.near(32 * input_.below(3)))};
    const std::size_t length = input_.near(outcome.size) % 256;
    wire::append_frame(out, wire::FrameType::outcomes, outcome, length);
    test::append_forged_bytes(out, length);
  }

  void send_reply(ByteQueue& out) {
    const wire::Reply reply{.sequence = draw_sequence(),
                            .code = static_cast<Errc>(input_.one_in(8) ? input_.below(16) : 0)};
    const std::size_t length = input_.near(input_.below(3) * piece_bytes_ / 2) % (2 * piece_bytes_);
    wire::append_frame(out, wire::FrameType::reply, reply, length);
    test::append_forged_bytes(out, length);
  }

  void read(Connection& connection, std::size_t limit) {
    if (!connection.slices.empty()) return;
    do {
      land_replies(connection);
      const MutableBytes room = origin_.begin_read(*connection.channel);
      const std::size_t count = std::min({room.size(), connection.unread.size(), limit});
      std::copy_n(connection.unread.bytes().data(), count, room.data());
      connection.unread.consume(count);
      limit -= count;
      origin_.end_read(*connection.channel, count, now_);
    } while (limit > 0 && !connection.unread.empty() && !connection.channel->is_closed());
    STILE_CHECK(connection.channel->is_closed() || !connection.channel->copies.empty() ||
                connection.channel->input.size() < sizeof(wire::Header) + wire::kMaxBodyBytes);
  }

  /// The buffers are written only when the connection next acts, whatever has happened meanwhile.
  void land_replies(Connection& connection) {
    while (!connection.channel->copies.empty()) {
      for (const Copy& copy : connection.channel->copies) {
        std::copy(copy.from.begin(), copy.from.end(), copy.to);
      }
      origin_.end_copy(*connection.channel, now_);
    }
  }

  /// Likewise.
  void move_pulls(Connection& connection) {
    if (!connection.slices.empty()) return;
    land_replies(connection);
    if (!connection.pulls.empty() && !input_.one_in(3)) {
      Pull& pull = *connection.pulls.back();
      connection.pulls.pop_back();
      land(pull);
      origin_.end_pull(*connection.channel, pull, !input_.one_in(4), now_);
      land_replies(connection);
    }
    while (Pull* const pull = origin_.poll_pull(*connection.channel, 4 << 10, now_))
      connection.pulls.push_back(pull);
  }

  static void land(const Pull& pull) {
    make_reads(pull, [](MutableBytes slice) { std::ranges::fill(slice, test::kForgedByte); });
  }

  void begin_write(Connection& connection) {
    land_replies(connection);
    if (connection.slices.empty())
      connection.slices = origin_.begin_write(*connection.channel, now_);
  }

  /// The buffers are read only now, after whatever the other connections brought meanwhile.
  void end_write(Connection& connection, std::size_t limit) {
    if (connection.slices.empty()) return;
    ByteQueue socket;
    for (const Bytes slice : std::exchange(connection.slices, {})) socket.append(slice);
    origin_.end_write(*connection.channel, std::min(limit, socket.size()), now_);
  }

  void hang_up(Connection& connection) {
    end_write(connection, 0);
    land_replies(connection);
    for (const Pull* const pull : connection.pulls) land(*pull);
    origin_.handle_closed(*connection.channel, now_);
    connections_.remove_if([&](const Connection& other) { return &other == &connection; });
  }

  void serve_wakeups() {
    for (int served = 0; OriginChannel* channel = origin_.poll_wakeup(); ++served) {
      STILE_CHECK(served < 1000);
      if (channel->driver == nullptr)
        channel->driver = &connections_.emplace_back(Connection{channel});
      Connection& connection = *static_cast<Connection*>(channel->driver);
      channel->takes_lists = lists_;
      if (movers_) channel->lender = &connection.lender;
      if (!channel->is_closed()) {
        read(connection, 0);
      } else if (connection.slices.empty()) {
        hang_up(connection);
      }
    }
  }

  void take_completions() {
    for (const Completion& completion : origin_.completions()) {
      STILE_CHECK(completion.tag == completed_);
      STILE_CHECK(completion.ok() || completion.code >= Errc::bad_key);
      STILE_CHECK(completion.code <= Errc::peer_restarted ||
                  completion.code == Errc::device_failed);
      tables_.erase(completed_);
      buffers_[completed_++].seal();
    }
    origin_.completions().clear();
  }

  Input input_;
  const bool credits_ = input_.rest().size() % 4 == 1;
  const bool movers_ = has_movers(input_);
  const bool lists_ = has_lists(input_);
  // Two pages are then long enough to go by reference.
  const std::size_t piece_bytes_ = lists_ ? 2 * kPieceBytes : kPieceBytes;
  const Tuning tuning_{.piece_bytes = piece_bytes_,
                       .bundle_bytes = 4 << 10,
                       .opening_bytes = 6 << 10,
                       .window_bytes = 16 << 10,
                       .window_operations = 24};
  std::deque<GuardedMemory> buffers_;
  std::map<std::uint64_t, GuardedMemory> tables_;  // By tag.
  std::size_t completed_ = 0;
  Debts debts_;
  QuestionBudget question_budget_;
  Watch watch_{kMaxLanes, question_budget_};
  Origin origin_{EndpointId{1}, {false, false, true}, tuning_, debts_};
  std::list<Connection> connections_;
  Instant now_{1h};
};

}  // namespace

void run(Input input) {
  Attack(input).run();
}

}  // namespace stile::fuzz
