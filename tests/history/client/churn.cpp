// The races that are allowed, and so must not be taken for damage: unfenced puts that
// overlap, and gets of memory that its owner keeps changing.
//
// Nobody can say which writer's byte is where. But all write only bytes with an even number
// of ones, so any mixture of theirs passes, and a flipped bit does not.
#include <algorithm>
#include <thread>

#include "offer.hpp"
#include "pattern.hpp"
#include "workload.hpp"

namespace history {
namespace {

using namespace std::chrono_literals;

// The window's data, in order: where the origin's small puts go, what the target changes,
// and the rest, where large puts pile up.
constexpr std::size_t kFlagsBytes = std::size_t{8} << 10U;
constexpr std::size_t kStirredBytes = std::size_t{96} << 10U;
constexpr std::size_t kPileOffset = kFlagsBytes + kStirredBytes;
/// How much of the pile the target reads at each look.
constexpr std::size_t kStripeBytes = std::size_t{32} << 10U;
/// Programs poll puts up to this long.
constexpr std::size_t kLongestFlagBytes = 2048;

class Churn final : public Workload {
 public:
  Churn(Stream& stream, Dice& dice, Client& client)
      : stream_(stream),
        dice_(dice),
        client_(client),
        source_(data_bytes(Kind::churn)),
        copy_(kPileOffset) {
    paint_evenly(source_, dice.bits(), 8);
    stream.expose(source_);
    stream.expose(copy_);
  }

  std::chrono::microseconds burst(const Window& window) override {
    stream_.drain();
    if (stream_.failed()) return {};
    const auto pile = window.data().subspan(kPileOffset);
    const std::size_t first = 8 * dice_.between(0, pile.size() / 16);
    const std::size_t bytes = 8 * dice_.between(1, pile.size() / 16);
    const auto surroundings = [=] {
      return digest(pile.first(first)) ^ digest(pile.subspan(first + bytes));
    };
    const auto stirred = [&window] { return digest(window.data().subspan(kFlagsBytes, 8)); };
    const std::uint64_t surroundings_before = surroundings();
    const std::uint64_t stirred_before = stirred();

    stream_.begin(stream_.step("churn", window));
    stream_.get(copy_, window.at(kDataOffset));
    put(window, kPileOffset + first, bytes);
    for (std::uint64_t left = dice_.between(1, 3); left > 0; --left) {
      const std::size_t skipped = dice_.between(0, bytes / 2);
      put(window, kPileOffset + first + skipped, dice_.between(1, bytes - skipped));
    }
    for (std::uint64_t left = dice_.between(1, 8); left > 0; --left) {
      put(window, dice_.between(0, kFlagsBytes - kLongestFlagBytes),
          dice_.between(1, kLongestFlagBytes));
    }
    stream_.end([=, this, &window](const Outcome& outcome, Record& done) {
      done.with("flipped_in_put", odd_bytes(pile.subspan(first, bytes)))
          .with("flipped_in_get", odd_bytes(copy_));
      if (!outcome.ok()) return;
      done.with("stirred", stirred() != stirred_before);
      // What an earlier life of this node sent may still land.
      if (window.claim(client_.options.node, client_.options.life)) {
        done.with("changed_outside", surroundings() != surroundings_before);
      }
    });
    return std::chrono::microseconds(dice_.between(0, 40'000));
  }

 private:
  void put(const Window& window, std::size_t offset, std::size_t bytes) {
    const auto from = std::span(source_).subspan(dice_.between(0, source_.size() - bytes), bytes);
    stream_.put(from, window.at(kDataOffset + offset));
  }

  Stream& stream_;
  Dice& dice_;
  Client& client_;
  std::vector<std::byte> source_;
  std::vector<std::byte> copy_;
};

}  // namespace

std::unique_ptr<Workload> make_churn(Stream& stream, Dice& dice, Client& client) {
  return std::make_unique<Churn>(stream, dice, client);
}

void run_stirrer(const std::stop_token& stop, Client& client) {
  std::vector<std::unique_ptr<Offer>> offers;
  for (unsigned peer = 0; peer < client.options.addresses.size(); ++peer) {
    if (peer == client.options.node || !client.options.works_on(peer, client.options.node))
      continue;
    offers.push_back(std::make_unique<Offer>(client, peer, Kind::churn));
    allow_races(offers.back()->window().data());
  }
  Dice dice = client.dice(98);
  while (!stop.stop_requested()) {
    std::uint64_t in_flags = 0;
    std::uint64_t in_pile = 0;
    for (std::size_t look = 0; look < 200 && !stop.stop_requested(); ++look) {
      for (const auto& offer : offers) {
        const auto data = offer->window().data();
        paint_evenly(data.subspan(kFlagsBytes, kStirredBytes), dice.bits(), 1024);
        in_flags = std::max(in_flags, odd_bytes(data.first(kFlagsBytes)));
        const auto pile = data.subspan(kPileOffset);
        const auto stripe = pile.subspan(look * kStripeBytes % pile.size(), kStripeBytes);
        in_pile = std::max(in_pile, odd_bytes(stripe));
      }
      std::this_thread::sleep_for(client.options.between_looks(400us));
    }
    client.recorder.write(
        Record("polls").with("flipped_in_flags", in_flags).with("flipped_in_pile", in_pile));
  }
}

}  // namespace history
