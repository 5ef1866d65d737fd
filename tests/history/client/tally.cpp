// Thousands of adds in flight on a word whose exact value is known, so that a
// single one lost or doubled shows.
#include <algorithm>

#include "workload.hpp"

namespace history {
namespace {

void summarise(std::vector<std::uint64_t> values, Record& done) {
  for (auto& value : values) value &= kCounterMask;
  done.with("ascending", std::ranges::is_sorted(values));
  std::ranges::sort(values);
  done.with("results", values.size()).with("lowest", values.front()).with("highest", values.back());
  done.with("distinct", std::unique(values.begin(), values.end()) - values.begin());
}

class Tally final : public Workload {
 public:
  Tally(Stream& stream, Dice& dice, unsigned shortening)
      : stream_(stream), dice_(dice), shortening_(shortening) {}

  std::chrono::microseconds burst(const Window& window) override {
    stream_.drain();
    if (stream_.failed()) return {};
    const std::uint64_t count =
        dice_.one_in(60) ? 60'000 / shortening_ : dice_.between(1, 4000 / shortening_);
    const bool fetch = dice_.one_in(2);
    const bool fenced = count < 1000 && dice_.one_in(2);

    Record issue = stream_.step("flood", window);
    stream_.begin(issue.with("base", window.counter()).with("count", count).with("fenced", fenced));
    const stile::Atomic add{.at = window.at(0), .operand = 1, .fetch = fetch};
    const std::uint64_t shared = fetch ? 0 : count / 2;
    std::jthread second = stream_.repeat_alongside(add, shared);
    for (std::uint64_t i = shared; i < count; ++i) {
      fenced ? stream_.signal(add, Tagged{fetch}) : stream_.atomic(add, Tagged{fetch});
    }
    second.join();
    stream_.end([&window, fetch](const Outcome& outcome, Record& done) {
      done.with("seen", window.counter());
      if (fetch && !outcome.values.empty()) summarise(outcome.values, done);
    });
    return std::chrono::microseconds(dice_.between(0, 150'000));
  }

 private:
  Stream& stream_;
  Dice& dice_;
  unsigned shortening_;
};

}  // namespace

std::unique_ptr<Workload> make_tally(Stream& stream, Dice& dice, const Options& options) {
  return std::make_unique<Tally>(stream, dice, options.rdma ? 50 : 1);
}

}  // namespace history
