// Every node, the target too, fires atomics at the same six words on the same
// tick of the clock. In each width there is a word of each of these kinds, with
// operands chosen so that the results give away the order of application:
//
//   tickets  everyone adds the same amount
//   chain    everyone swaps, or compares and swaps, a value never used before
//   bits     everyone ands, ors and xors a field of their own
#include <array>
#include <thread>

#include "offer.hpp"
#include "workload.hpp"

namespace history {
namespace {

using stile::Atomic;
using stile::AtomicOp;
using stile::Width;

struct Words {
  Width width;
  std::uint64_t tickets, chain, bits;  ///< Offsets.
  std::uint64_t unit;                  ///< Makes 64-bit operands use both halves.
};
constexpr std::array<Words, 2> kWords{
    {{Width::bits64, 8, 16, 24, 0x1'0000'0001}, {Width::bits32, 32, 36, 40, 1}}};

std::chrono::microseconds until_tick(const Options& options) {
  const auto tick_us = static_cast<std::int64_t>(40'000 * options.slowdown);
  return std::chrono::microseconds(tick_us - now_ns() / 1000 % tick_us);
}

/// Draws a volley of atomics, and says in `issue` what they are.
std::vector<Atomic> draw(Client& client, Dice& dice, const Window& window, Record& issue) {
  const unsigned node = client.options.node;
  std::vector<Atomic> volley;
  for (const Words& words : kWords) {
    const bool wide = words.width == Width::bits64;
    const auto add = [&](AtomicOp op, std::uint64_t offset, std::uint64_t operand) {
      const std::uint64_t ignored = wide ? 0 : dice.bits() << 32U;
      volley.push_back({.op = op, .at = window.at(offset), .width = words.width, .fetch = true});
      volley.back().operand = wide ? operand : (operand & UINT32_MAX) | ignored;
    };
    add(AtomicOp::add, words.tickets, words.unit);

    add(dice.one_in(3) ? AtomicOp::swap : AtomicOp::compare_swap, words.chain,
        client.unique() * words.unit);
    volley.back().expected =
        wide ? window.word(words.chain).load() : window.word<std::uint32_t>(words.chain).load();

    if (!window.claim(node, client.options.life)) continue;
    const std::uint64_t field = wide ? 0xffffUL << (16 * node) : 0xffUL << (8 * node);
    const auto op = std::array{AtomicOp::bit_and, AtomicOp::bit_or, AtomicOp::bit_xor,
                               AtomicOp::bit_xor}[dice.between(0, 3)];
    add(op, words.bits, op == AtomicOp::bit_and ? dice.bits() | ~field : dice.bits() & field);
  }
  std::vector<std::vector<std::uint64_t>> rows;
  rows.reserve(volley.size());
  for (const Atomic& atomic : volley) {
    rows.push_back({window.offset_of(atomic.at), static_cast<std::uint64_t>(atomic.width),
                    static_cast<std::uint64_t>(atomic.op), atomic.operand, atomic.expected});
  }
  issue.with("atomics", rows);
  return volley;
}

template <typename T>
T apply_locally(const Window& window, const Atomic& atomic) {
  const auto word = window.word<T>(window.offset_of(atomic.at));
  const auto operand = static_cast<T>(atomic.operand);
  auto old = static_cast<T>(atomic.expected);
  switch (atomic.op) {
    case AtomicOp::add:
      return word.fetch_add(operand);
    case AtomicOp::swap:
      return word.exchange(operand);
    case AtomicOp::bit_and:
      return word.fetch_and(operand);
    case AtomicOp::bit_or:
      return word.fetch_or(operand);
    case AtomicOp::bit_xor:
      return word.fetch_xor(operand);
    case AtomicOp::compare_swap:
      word.compare_exchange_strong(old, operand);
  }
  return old;
}

class Contention final : public Workload {
 public:
  Contention(Stream& stream, Dice& dice, Client& client)
      : stream_(stream), dice_(dice), client_(client) {}

  std::chrono::microseconds burst(const Window& window) override {
    stream_.drain();
    if (stream_.failed()) return {};
    Record issue = stream_.step("volley", window);
    const auto volley = draw(client_, dice_, window, issue);
    stream_.begin(issue);
    for (const Atomic& atomic : volley) stream_.atomic(atomic, Tagged::yes);
    stream_.end([](const Outcome& outcome, Record& done) { done.with("values", outcome.values); });
    return until_tick(client_.options);
  }

 private:
  Stream& stream_;
  Dice& dice_;
  Client& client_;
};

}  // namespace

std::unique_ptr<Workload> make_contention(Stream& stream, Dice& dice, Client& client) {
  return std::make_unique<Contention>(stream, dice, client);
}

void run_arena(const std::stop_token& stop, Client& client) {
  const Offer offer(client, client.options.node, Kind::contention);
  const Window& window = offer.window();
  Dice dice = client.dice(99);
  while (!stop.stop_requested()) {
    // About as late as the peers' volleys arrive.
    const std::chrono::microseconds flight(dice.between(0, 300));
    std::this_thread::sleep_for(until_tick(client.options) + flight);
    Record issue("own_volley");
    const auto volley = draw(client, dice, window, issue.with("window", window.id()));
    client.recorder.write(issue);
    std::vector<std::uint64_t> values;
    values.reserve(volley.size());
    for (const Atomic& atomic : volley) {
      values.push_back(atomic.width == Width::bits64
                           ? apply_locally<std::uint64_t>(window, atomic)
                           : apply_locally<std::uint32_t>(window, atomic));
    }
    client.recorder.write(Record("own_results").with("values", values));
  }
}

}  // namespace history
