// Outboxes and an inbox, with real grants, joined by endpoints that fail when the input says so.
//
// Honest outboxes must get each block in once, whole and in order, with a true outcome, and must
// finish when the faults end. Meanwhile a stranger makes any request, and one outbox gets any
// answer.
#include <array>
#include <deque>
#include <vector>

#include "handoff/inbox/block_sender.hpp"
#include "handoff/inbox/slot_table.hpp"
#include "input.hpp"
#include "node/grants/granted_ranges.hpp"

namespace stile::fuzz {
namespace {

using namespace std::chrono_literals;
using namespace handoff;

constexpr std::size_t kBlockBytes = 8;
constexpr std::size_t kMostSlots = 12;
constexpr std::size_t kSenders = 4;
constexpr std::uint64_t kDeceived = kSenders - 1;
constexpr std::uint64_t kStranger = kSenders;
constexpr std::uint64_t kReceiver = 100;

Address address_of(std::uint64_t process) {
  return {{{SocketAddress::parse("127.0.0.1:1").value()}}, process};
}

struct Receiver {
  explicit Receiver(std::size_t slots) : table(region, slots, kBlockBytes, kSenders + 2) {}

  [[nodiscard]] Region open_region() {
    auto registration = std::make_shared<node::Registration>(
        regions, protocol::RegionView{.memory = memory, .rights = Rights::write}, nullptr);
    regions->add(*registration);
    return Region(std::move(registration));
  }

  [[nodiscard]] Errc land(const Put& put) {
    const auto grant = regions->grants().find(put.to.key);
    if (!grant) return Errc::bad_key;
    const ByteRange range{put.to.offset, put.from.size()};
    const Errc verdict = grant->admit(range, range);
    if (verdict == Errc::ok) std::ranges::copy(put.from, &memory.at(range.offset));
    return verdict;
  }

  std::array<std::byte, kMostSlots * kBlockBytes> memory{};
  std::shared_ptr<node::RegionTable> regions = std::make_shared<node::RegionTable>();
  Region region = open_region();
  SlotTable table;
  std::deque<Arrival> taken;
};

/// Operations are applied in order. After a failure they still may be, until a reset is.
class FaultyEndpoint final : public InboxEndpoint {
 public:
  struct Operation {
    std::optional<Put> put;
    std::vector<std::byte> request;  ///< A reset has none.
    CallResult* place = nullptr;
    CallResult result{};
    Errc refusal = Errc::ok;
    bool has_landed = false;
  };

  Status put_then_call(std::span<const Put> puts, const Call& call) override {
    if (stuck != Errc::ok) return fail(stuck);
    queue.push_back({{}, {call.request.begin(), call.request.end()}, call.result});
    if (!puts.empty()) queue.back().put = puts.front();
    return {};
  }
  Status reset() override {
    STILE_CHECK(queue.empty());
    stuck = Errc::ok;
    queue.emplace_back();
    return {};
  }
  [[nodiscard]] std::uint64_t peer_incarnation() const override { return kReceiver; }
  [[nodiscard]] std::optional<Error> error() const override { return Error(stuck); }
  [[nodiscard]] node::FailureReport failure_report() const override { return {}; }
  void set_patience(Duration /*silence*/) override {}
  void start_afresh() override {}

  /// One step at the target: a put, or else its call.
  void apply(Receiver& receiver, const Address& sender, Instant now) {
    if (!late.empty()) {
      if (step(late.front(), receiver, sender, now)) late.pop_front();
    } else if (stuck == Errc::ok && applied < queue.size()) {
      applied += step(queue[applied], receiver, sender, now) ? 1 : 0;
    }
  }

  /// Lets a reset overtake what is late.
  void shut_out() {
    if (stuck == Errc::ok) late.clear();
  }

  void break_with(Errc code) {
    if (std::exchange(stuck, code) != Errc::ok) return;
    late.insert(late.end(), queue.begin() + std::exchange(applied, 0), queue.end());
  }

  [[nodiscard]] std::optional<Completion> complete() {
    if (stuck == Errc::ok ? applied == 0 : queue.empty()) return std::nullopt;
    const Operation done = std::move(queue.front());
    queue.pop_front();
    if (stuck != Errc::ok) return Completion{.code = stuck};
    --applied;
    if (done.refusal != Errc::ok) return Completion{0, protocol::raw(done.refusal), done.refusal};
    if (done.place == nullptr) return Completion{.value = kReceiver};
    *done.place = done.result;
    return Completion{.value = protocol::raw(done.result.status)};
  }

  std::deque<Operation> queue;
  std::size_t applied = 0;
  std::deque<Operation> late;
  Errc stuck = Errc::ok;

 private:
  static bool step(Operation& operation, Receiver& receiver, const Address& sender, Instant now) {
    if (operation.put && !std::exchange(operation.has_landed, true)) {
      operation.refusal = receiver.land(*operation.put);
      return operation.refusal != Errc::ok;
    }
    if (operation.request.empty()) return true;
    operation.result = receiver.table.handle(sender, operation.request, now);
    return true;
  }
};

struct Sender {
  struct Record {
    std::array<std::byte, kBlockBytes + 1> bytes{};
    std::shared_ptr<OutgoingBlock> outgoing = std::make_shared<OutgoingBlock>();
    bool has_arrived = false;
  };

  explicit Sender(Duration deadline) : sender(endpoint, blocks, address_of(kReceiver), deadline) {}

  std::deque<Record> records;
  std::uint64_t least_next_id = 0;
  node::Tally::Work tally;
  FaultyEndpoint endpoint;
  OutgoingBlocks blocks{tally, nullptr};
  BlockSender sender;
};

class World {
 public:
  explicit World(std::size_t slots) : slots_(slots) {
    for (std::size_t at = 0; at < kSenders; ++at) senders_.emplace_back(at % 2 == 0 ? 1h : 2s);
  }

  void act(Input& input) {
    const std::size_t number = input.below(kSenders);
    Sender& one = senders_[number];
    const std::size_t action = input.below(64);
    if (action < 12) {
      for (std::size_t left = 1 + input.below(4); left > 0; --left) {
        send(number, input.below(kBlockBytes + 2));
      }
    } else if (action < 30) {
      for (std::size_t left = 1 + action % 6; left > 0; --left) apply(number);
    } else if (action < 46) {
      for (std::size_t left = 1 + action % 4; left > 0; --left) complete(number);
    } else if (action < 52) {
      release();
    } else if (action < 56) {
      now_ += 1us * (std::uint64_t{1} << input.below(23));
    } else if (action < 58) {
      one.endpoint.break_with(action == 56 ? Errc::peer_failed : Errc::peer_restarted);
    } else if (action == 58) {
      one.endpoint.shut_out();
    } else if (action == 59 && !one.records.empty()) {
      one.blocks.cancel(*one.records[input.below(one.records.size())].outgoing);
    } else if (action == 60 && input.one_in(4)) {
      receiver_ = std::make_unique<Receiver>(slots_);
    } else if (action == 61) {
      deceive(input);
    } else {
      intrude(input);
    }
    feed(number);
  }

  void settle() {
    const auto is_busy = [](const Sender& each) { return !each.blocks.empty(); };
    for (int round = 0; std::ranges::any_of(senders_, is_busy); ++round) {
      STILE_CHECK(round < 50'000);
      now_ += 10ms;
      while (!receiver_->taken.empty()) release();
      for (std::size_t number = 0; number < kSenders; ++number) {
        Sender& one = senders_[number];
        one.endpoint.shut_out();
        // A sender that has work is woken by a completion or by its timer, and by nothing else.
        if (now_ >= one.sender.due_at()) feed(number);
        for (int steps = 0; !one.endpoint.queue.empty(); ++steps) {
          STILE_CHECK(steps < 50'000);
          apply(number);
          complete(number);
        }
      }
    }
    for (std::size_t number = 0; number < kDeceived; ++number) {
      for (const Sender::Record& record : senders_[number].records) check_outcome(record);
    }
  }

 private:
  static void check_outcome(const Sender::Record& record) {
    STILE_CHECK(record.outgoing->done);
    const std::optional<Error>& error = record.outgoing->error;
    const Errc code = error ? error->code() : Errc::ok;
    if (code == Errc::peer_failed || code == Errc::peer_restarted) return;
    STILE_CHECK(record.has_arrived == (code == Errc::ok));
    STILE_CHECK(code != Errc::cancelled || record.outgoing->is_cancelled);
    STILE_CHECK(code != Errc::invalid_argument || record.outgoing->bytes.size() > kBlockBytes);
  }

  void send(std::size_t number, std::size_t size_bytes) {
    Sender& one = senders_[number];
    Sender::Record& record = one.records.emplace_back();
    record.bytes.fill(static_cast<std::byte>(++blocks_));
    record.outgoing->bytes = Bytes(record.bytes).first(size_bytes);
    record.outgoing->id = one.records.size() - 1;
    one.blocks.add(record.outgoing);
    feed(number);
  }

  void feed(std::size_t number) {
    Sender& one = senders_[number];
    one.sender.feed(now_);
    // No block is done while the endpoint has its memory.
    for (const FaultyEndpoint::Operation& each : one.endpoint.queue) {
      if (!each.put) continue;
      STILE_CHECK(!one.records.at(Input(each.request).any<InboxRequest>().id).outgoing->done);
    }
  }

  void apply(std::size_t number) {
    senders_[number].endpoint.apply(*receiver_, address_of(number), now_);
    collect();
  }

  void complete(std::size_t number) {
    Sender& one = senders_[number];
    if (const auto completion = one.endpoint.complete()) {
      one.sender.handle_completion(*completion, now_);
      feed(number);
    }
  }

  void collect() {
    while (receiver_->table.ready() > 0) {
      const Arrival& arrival = receiver_->taken.emplace_back(receiver_->table.take());
      STILE_CHECK(arrival.size_bytes <= kBlockBytes && arrival.offset < slots_ * kBlockBytes);
      STILE_CHECK(std::ranges::count(receiver_->taken, arrival.offset, &Arrival::offset) == 1);
      if (arrival.sender->incarnation >= kDeceived) continue;
      Sender& one = senders_[arrival.sender->incarnation];
      STILE_CHECK(arrival.id >= std::exchange(one.least_next_id, arrival.id + 1));
      one.records.at(arrival.id).has_arrived = true;
      check_bytes(arrival);
    }
  }

  void check_bytes(const Arrival& arrival) const {
    if (arrival.sender->incarnation >= kDeceived) return;
    const Bytes sent = senders_[arrival.sender->incarnation].records.at(arrival.id).outgoing->bytes;
    const Bytes there = Bytes(receiver_->memory).subspan(arrival.offset, arrival.size_bytes);
    STILE_CHECK(std::ranges::equal(sent, there));
  }

  void release() {
    if (receiver_->taken.empty()) return;
    check_bytes(receiver_->taken.front());
    receiver_->table.release(receiver_->taken.front().offset, now_);
    receiver_->taken.pop_front();
  }

  void deceive(Input& input) {
    FaultyEndpoint& endpoint = senders_[kDeceived].endpoint;
    if (endpoint.applied == 0) return;
    CallResult& result = endpoint.queue.front().result;
    result.data.at(input.below(kMaxResultBytes)) = input.any<std::byte>();
    if (input.one_in(4)) result.status = static_cast<Errc>(input.below(kErrorCodes));
    if (input.one_in(8)) result.size = static_cast<std::uint8_t>(input.below(kMaxResultBytes));
  }

  /// It also writes under every key that it has ever been told, wherever it likes.
  void intrude(Input& input) {
    const InboxRequest request{
        .stream = input.near(0) % 8,
        .wanted = input.near(told_.arrived + 1),
        .kind = static_cast<InboxRequest::Kind>(input.below(5)),
        .window = static_cast<std::uint16_t>(input.near(1)),
        .size_bytes = static_cast<std::uint32_t>(input.near(kBlockBytes)),
        .serial = input.near(told_.arrived + 1),
        .key =
            keys_.empty() ? RegionKey{} : keys_[keys_.size() - 1 - input.below(4) % keys_.size()]};
    const Bytes message = std::as_bytes(std::span(&request, 1)).subspan(input.one_in(16) ? 1 : 0);
    const CallResult result = receiver_->table.handle(address_of(kStranger), message, now_);
    told_ = result.as<InboxAnswer>().value_or(InboxAnswer{told_.arrived});
    std::ranges::remove_copy(told_.keys, std::back_inserter(keys_), RegionKey{});
    collect();
    const std::uint64_t offset = input.below(slots_ * kBlockBytes);
    for (const RegionKey key : keys_)
      std::ignore = receiver_->land({message.first(1), {key, offset}});
  }

  const std::size_t slots_;
  Instant now_{std::chrono::years(100)};  // By the real clock, which grants read, all are silent.
  std::unique_ptr<Receiver> receiver_ = std::make_unique<Receiver>(slots_);
  std::deque<Sender> senders_;
  unsigned blocks_ = 0;
  InboxAnswer told_;  // The stranger's.
  std::vector<RegionKey> keys_;
};

}  // namespace

void run(Input input) {
  World world(1 + input.below(kMostSlots));
  while (!input.empty()) world.act(input);
  world.settle();
}

}  // namespace stile::fuzz
