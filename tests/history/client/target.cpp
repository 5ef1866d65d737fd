// What a target reads in its own memory while one origin writes to it.
#include <algorithm>
#include <map>
#include <thread>

#include "client.hpp"
#include "offer.hpp"
#include "pattern.hpp"

namespace history {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kMillisecond = 1'000'000;

/// One window, and what its reader has learnt so far.
struct Watch {
  Kind kind;
  std::unique_ptr<Offer> offer;
  std::int64_t revoke_at_ns = 0;
  std::int64_t report_at_ns = 0;
  std::uint32_t newest_version = 0;
  std::uint64_t own_adds = 0;
};

class Target {
 public:
  Target(Client& client, unsigned origin)
      : client_(client), origin_(origin), dice_(client.dice(100 + origin)) {
    for (const Kind kind : client.options.kinds()) {
      if (kind != Kind::contention && kind != Kind::churn)
        renew(watches_.emplace_back(Watch{kind}));
    }
  }

  void run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::uint32_t rings = doorbell_.rings();
      for (Watch& watch : watches_) {
        read(watch);
        if (now_ns() > watch.revoke_at_ns || watch.offer->window().notice().renewal_wanted) {
          retire(watch);
          renew(watch);
        }
      }
      doorbell_.wait(rings, client_.options.between_looks(2ms));
    }
    for (Watch& watch : watches_) retire(watch);
    for (const auto& [kind, offer] : retired_) offer->audit();
  }

 private:
  void renew(Watch& watch) {
    watch = {.kind = watch.kind,
             .offer = std::make_unique<Offer>(client_, origin_, watch.kind,
                                              has_slots(watch.kind) ? &doorbell_ : nullptr)};
    // On congested links and in a guest, it takes longer to come round to a slot again.
    const bool slow = client_.options.congested || client_.options.rdma;
    const std::uint64_t life_ms = dice_.between(1000, slow ? 48'000 : 12'000);
    watch.revoke_at_ns = now_ns() + static_cast<std::int64_t>(life_ms) * kMillisecond;
  }

  // A revoked window stays mapped, and watched, until the next of its kind is revoked.
  void retire(Watch& watch) {
    await_fire(watch.offer->window());
    watch.offer->revoke();
    if (watch.kind != Kind::tally) read(watch);
    watch.offer->seal();
    auto& retired = retired_[watch.kind];
    if (retired) retired->audit();
    retired = std::move(watch.offer);
  }

  // Gives the origin a moment to be in the middle of something.
  void await_fire(const Window& window) const {
    const auto state = [&] {
      const auto data =
          has_versions(window.kind()) ? window.data() : window.slot(window.notice().consumed + 1);
      return window.counter() + sample(data, window.id(), 4096).highest;
    };
    const std::uint64_t before = state();
    const std::int64_t until_ns = now_ns() + 40 * kMillisecond;
    while (window.kind() != Kind::probes && state() == before && now_ns() < until_ns) {
      std::this_thread::sleep_for(client_.options.between_looks(50us));
    }
  }

  void read(Watch& watch) {
    if (has_versions(watch.kind)) return read_layers(watch);
    if (watch.kind == Kind::tally) return add_to_tally(watch);
    if (watch.kind != Kind::probes) read_blocks(watch.offer->window());
  }

  void read_blocks(const Window& window) {
    auto& consumed = window.notice().consumed;
    const std::uint64_t signalled = std::min(window.counter(), consumed + kSlots);
    for (std::uint64_t number = consumed + 1; number <= signalled; ++number) {
      const auto block = window.block(number);
      const Stamp found = inspect(block, stamp_of(window.id(), number));
      client_.recorder.write(Record("block")
                                 .with("window", window.id())
                                 .with("number", number)
                                 .with("bytes", block.size())
                                 .with("found", found));
      paint(block, kBlank);
      consumed = number;
    }
  }

  // Records the oldest version seen after the newest: now and then, and always
  // when they are further apart than neighbours.
  void read_layers(Watch& watch) {
    const Window& window = watch.offer->window();
    const std::uint32_t newest =
        std::max(watch.newest_version, sample(window.data(), window.id(), 8192).highest);
    watch.newest_version = newest;
    const std::uint32_t oldest = sample(window.data(), window.id(), 8192).lowest;
    if (!report_due(watch) && std::uint64_t{oldest} + 1 >= newest) return;
    client_.recorder.write(Record("layers")
                               .with("window", window.id())
                               .with("newest", newest)
                               .with("then_oldest", oldest));
  }

  // Races with the remote adds for as long as they come, up to a millisecond.
  void add_to_tally(Watch& watch) {
    const Window& window = watch.offer->window();
    const std::int64_t until_ns = now_ns() + kMillisecond;
    std::uint64_t before = 0;
    do {
      before = window.counter();
      for (int i = 0; i < 500; ++i) window.word(0) += kCounterMask + 1;
      watch.own_adds += 500;
    } while (window.counter() != before && now_ns() < until_ns);
    if (!report_due(watch)) return;
    client_.recorder.write(Record("own_adds")
                               .with("window", window.id())
                               .with("made", watch.own_adds << kCounterBits >> kCounterBits)
                               .with("found", window.word(0).load() >> kCounterBits));
  }

  static bool report_due(Watch& watch) {
    if (now_ns() < watch.report_at_ns) return false;
    watch.report_at_ns = now_ns() + 200 * kMillisecond;
    return true;
  }

  Client& client_;
  unsigned origin_;
  Dice dice_;
  stile::Doorbell doorbell_;
  std::vector<Watch> watches_;
  std::map<Kind, std::unique_ptr<Offer>> retired_;
};

}  // namespace

void run_target(const std::stop_token& stop, Client& client, unsigned origin) {
  Target(client, origin).run(stop);
}

}  // namespace history
