// One small step at a time. Its latency shows whether trouble with another peer
// holds this one up, and its poisoned steps must leave the window as it was.
#include "pattern.hpp"
#include "workload.hpp"

namespace history {
namespace {

using stile::Errc;

/// Only operations that must never be applied are aimed at this word.
constexpr std::uint64_t kTrapOffset = 8;
constexpr std::size_t kPieceBytes = std::size_t{64} << 10U;

class Probes final : public Workload {
 public:
  Probes(Stream& stream, Dice& dice)
      : stream_(stream), dice_(dice), copy_(4096), junk_(64), long_junk_(data_bytes(Kind::probes)) {
    paint(long_junk_, kScribble);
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
      if (dice_.one_in(40)) stream_.reconnect(stream_.peer());
    }
    return std::chrono::microseconds(dice_.between(0, 80'000));
  }

 private:
  void probe(const Window& window) {
    const Stamp in_buffer = inspect(copy_, kScribble);
    stream_.begin(stream_.step("probe", window).with("in_buffer", in_buffer));
    stream_.get(copy_, window.read_only_at(kDataOffset), Tagged::yes);
    stream_.end([this, &window](const Outcome&, Record& done) {
      done.with("found", inspect(copy_, kBlank));
      paint(copy_, kScribble);
      witness(window, done, copy_.size());
    });
  }

  void poison(const Window& window) {
    const stile::RemoteAddress across_end = window.at(window.region().size() - junk_.size() / 2);
    const auto begin = [&](Errc poison) {
      stream_.begin(stream_.step("poison", window).with("poison", poison));
    };
    switch (dice_.between(0, 8)) {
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
        stream_.put(junk_, window.read_only_at(kDataOffset));
        break;
      case 5:
      case 6:
      case 7:
        put_astride_an_end(window);
        break;
      default:
        begin(Errc::access_denied);
        stream_.atomic({.at = window.read_only_at(kTrapOffset), .operand = 1});
    }
    stream_.signal({.at = window.at(kTrapOffset), .operand = 1}, Tagged::yes);
    stream_.end([&window](const Outcome&, Record& done) { witness(window, done); });
  }

  // Most of its pieces lie inside the region, and would be in order by themselves.
  void put_astride_an_end(const Window& window) {
    // Only a put that spreads over lanes has pieces that can overtake the one that is rejected.
    const std::uint64_t pieces = dice_.one_in(2) ? 32 : dice_.between(2, 31);
    const auto junk = std::span(long_junk_).first(pieces * kPieceBytes + 8);
    const std::uint64_t outside = dice_.one_in(2) ? 1 : dice_.between(1, kPieceBytes + 8);
    const bool before = dice_.one_in(2);
    stream_.begin(stream_.step("poison", window)
                      .with("poison", Errc::out_of_bounds)
                      .with("astride", std::string_view(before ? "start" : "end"))
                      .with("first_offset", window.notice().first_offset));
    const std::uint64_t last_fit = window.region().size() - junk.size();
    stream_.put(junk, window.at(before ? 0 - outside : last_fit + outside));
  }

  // With no fence: the error alone must stop it.
  void spring_trap(const Window& window, const Record& issue) {
    stream_.begin(issue);
    stream_.atomic({.at = window.at(kTrapOffset), .operand = 1}, Tagged::yes);
    stream_.end([&window](const Outcome&, Record& done) { witness(window, done); });
  }

  static void witness(const Window& window, Record& done,
                      std::size_t bytes = data_bytes(Kind::probes)) {
    done.with("trap", window.word(kTrapOffset).load());
    const Stamp in_window = inspect(window.data().first(bytes), kBlank);
    if (window.still_open()) done.with("in_window", in_window);
  }

  Stream& stream_;
  Dice& dice_;
  std::vector<std::byte> copy_;
  std::vector<std::byte> junk_;
  std::vector<std::byte> long_junk_;
};

}  // namespace

std::unique_ptr<Workload> make_probes(Stream& stream, Dice& dice) {
  return std::make_unique<Probes>(stream, dice);
}

}  // namespace history
