// One small step at a time. Its latency shows whether trouble with another peer
// holds this one up, and its poisoned steps must leave the window as it was.
#include "pattern.hpp"
#include "workload.hpp"

namespace history {
namespace {

using stile::Errc;

/// Only operations that must never be applied are aimed at this word.
constexpr std::uint64_t kTrapOffset = 8;

class Probes final : public Workload {
 public:
  Probes(Stream& stream, Dice& dice)
      : stream_(stream), dice_(dice), copy_(data_bytes(Kind::probes)), junk_(64) {
    paint(copy_, kScribble);
    paint(junk_, kScribble);
  }

  std::chrono::microseconds burst(const Window& window) override {
    stream_.drain();
    if (stream_.failed()) return {};
    if (dice_.one_in(12)) {
      poison(window);
      stream_.drain();
      spring_trap(window, stream_.step("after_error", window));
    } else {
      probe(window);
      if (dice_.one_in(40)) stream_.reconnect();
    }
    return std::chrono::microseconds(dice_.between(0, 80'000));
  }

 private:
  void probe(const Window& window) {
    const Stamp in_buffer = inspect(copy_, kScribble);
    stream_.begin(stream_.step("probe", window).with("in_buffer", in_buffer));
    stream_.get(copy_, {window.notice().read_only_key, kDataOffset}, Tagged::yes);
    stream_.end([this, &window](const Outcome&, Record& done) {
      done.with("found", inspect(copy_, kBlank));
      paint(copy_, kScribble);
      witness(window, done);
    });
  }

  void poison(const Window& window) {
    const stile::RegionKey read_only = window.notice().read_only_key;
    const stile::RemoteAddress across_end = window.at(window.region().size() - junk_.size() / 2);
    const auto begin = [&](Errc poison) {
      stream_.begin(stream_.step("poison", window).with("poison", poison));
    };
    switch (dice_.between(0, 5)) {
      case 0:
        begin(Errc::bad_key);
        stream_.put(junk_, {stile::RegionKey{dice_.bits()}, kDataOffset});
        break;
      case 1:
        begin(Errc::out_of_bounds);
        stream_.put(junk_, across_end);
        break;
      case 2:
        begin(Errc::out_of_bounds);
        stream_.get(junk_, across_end);
        break;
      case 3:
        begin(Errc::misaligned);
        stream_.atomic({.at = window.at(kTrapOffset + 4), .operand = 1});
        break;
      case 4:
        begin(Errc::access_denied);
        stream_.put(junk_, {read_only, kDataOffset});
        break;
      default:
        begin(Errc::access_denied);
        stream_.atomic({.at = {read_only, kTrapOffset}, .operand = 1});
    }
    stream_.signal({.at = window.at(kTrapOffset), .operand = 1}, Tagged::yes);
    stream_.end([&window](const Outcome&, Record& done) { witness(window, done); });
  }

  // With no fence: the error alone must stop it.
  void spring_trap(const Window& window, const Record& issue) {
    stream_.begin(issue);
    stream_.atomic({.at = window.at(kTrapOffset), .operand = 1}, Tagged::yes);
    stream_.end([&window](const Outcome&, Record& done) { witness(window, done); });
  }

  static void witness(const Window& window, Record& done) {
    done.with("trap", window.word(kTrapOffset).load());
    const Stamp in_window = inspect(window.data(), kBlank);
    if (window.still_open()) done.with("in_window", in_window);
  }

  Stream& stream_;
  Dice& dice_;
  std::vector<std::byte> copy_;
  std::vector<std::byte> junk_;
};

}  // namespace

std::unique_ptr<Workload> make_probes(Stream& stream, Dice& dice) {
  return std::make_unique<Probes>(stream, dice);
}

}  // namespace history
