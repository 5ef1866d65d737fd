// Version after version of the same bytes, and gets between them, without
// waiting. Only the fences keep each get to one version, and the last on top.
#include <algorithm>
#include <array>

#include "pattern.hpp"
#include "workload.hpp"

namespace history {
namespace {

class Layers final : public Workload {
 public:
  Layers(Stream& stream, Dice& dice) : stream_(stream), dice_(dice) {
    for (auto& [source, copy] : buffers_) {
      source.resize(data_bytes(Kind::layers));
      copy.resize(source.size());
      paint(copy, kScribble);
    }
  }

  // The top version may be there only in part, so it is written again.
  void resume(const Window& window) override {
    next_ = std::max(1U, sample(window.data(), window.id(), 8).highest);
  }

  std::chrono::microseconds burst(const Window& window) override {
    stream_.drain();
    const std::size_t depth = dice_.between(1, buffers_.size());
    for (auto& [source, copy] : std::span(buffers_).first(depth)) {
      write(window, next_, source);
      if (dice_.one_in(2)) read(window, next_, copy);
      ++next_;
    }
    return depth * std::chrono::microseconds(dice_.between(0, 50'000));
  }

  [[nodiscard]] std::uint64_t footprint(const Window& window) const override {
    return digest(window.data());
  }

 private:
  void write(const Window& window, std::uint32_t version, std::span<std::byte> source) {
    paint(source, stamp_of(window.id(), version));
    stream_.begin(stream_.step("layer", window).with("version", version));
    const bool flush = dice_.one_in(2);
    in_pieces(source, [&](std::span<std::byte> piece, std::size_t at, bool last) {
      stream_.put(piece, window.at(kDataOffset + at), Tagged{last && !flush});
    });
    stream_.end([&window, source](const Outcome&, Record& done) {
      const Versions seen = sample(window.data(), window.id(), 1024);
      paint(source, kScribble);
      if (window.still_open()) done.with("seen", seen.lowest);
    });
  }

  void read(const Window& window, std::uint32_t version, std::span<std::byte> copy) {
    const Stamp in_buffer = inspect(copy, kScribble);
    stream_.begin(
        stream_.step("get", window).with("version", version).with("in_buffer", in_buffer));
    in_pieces(copy, [&](std::span<std::byte> piece, std::size_t at, bool last) {
      stream_.get(piece, window.at(kDataOffset + at), Tagged{last});
    });
    stream_.end([copy, stamp = stamp_of(window.id(), version)](const Outcome&, Record& done) {
      done.with("found", inspect(copy, stamp));
      paint(copy, kScribble);
    });
  }

  // One epoch, cut differently each time so that its pieces straddle the last one's.
  template <typename Issue>
  void in_pieces(std::span<std::byte> bytes, Issue issue) {
    stream_.fence();
    const std::size_t most_bytes = bytes.size() * 2 / dice_.between(1, 24);
    for (std::size_t at = 0; at < bytes.size();) {
      const std::size_t size = std::min(dice_.between(1, most_bytes), bytes.size() - at);
      issue(bytes.subspan(at, size), at, at + size == bytes.size());
      at += size;
    }
  }

  struct Buffers {
    std::vector<std::byte> source;
    std::vector<std::byte> copy;
  };

  Stream& stream_;
  Dice& dice_;
  std::array<Buffers, 6> buffers_;
  std::uint32_t next_ = 1;
};

}  // namespace

std::unique_ptr<Workload> make_layers(Stream& stream, Dice& dice) {
  return std::make_unique<Layers>(stream, dice);
}

}  // namespace history
