// Version after version of the same bytes, and gets between them, without
// waiting. Only the fences keep each get to one version, and the last on top.
//
// As batches, each version and each copy of it is one call, and often longer than the queue.
#include <algorithm>
#include <random>
#include <vector>

#include "pattern.hpp"
#include "workload.hpp"

namespace history {
namespace {

class Layers final : public Workload {
 public:
  Layers(Stream& stream, Dice& dice, Kind kind, const Options& options)
      : stream_(stream),
        dice_(dice),
        in_batches_(kind == Kind::batches),
        queue_depth_(options.queue_depth()),
        buffers_(in_batches_ || options.rdma ? 3 : 6),
        spare_(is_wide(kind) ? data_bytes(kind) : 0) {
    for (auto& [source, copy] : buffers_) {
      source.resize(data_bytes(kind));
      copy.resize(source.size());
      paint(copy, kScribble);
      stream.expose(source);
      stream.expose(copy);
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
    if (!spare_.empty()) return {};
    return depth * std::chrono::microseconds(dice_.between(0, in_batches_ ? 150'000 : 50'000));
  }

  [[nodiscard]] std::uint64_t footprint(const Window& window) const override {
    return digest(window.data());
  }

 private:
  void write(const Window& window, std::uint32_t version, std::span<std::byte> source) {
    paint(source, stamp_of(window.id(), version));
    Record issue = stream_.step("layer", window).with("version", version);
    if (in_batches_) {
      stream_.put(begin_batch<stile::Put>(issue, window, source), Tagged::yes);
    } else {
      stream_.begin(issue);
      repeat([&] { stream_.put(source, window.at(kDataOffset)); });
      const bool flush = dice_.one_in(2);
      in_pieces(source, [&](std::span<std::byte> piece, std::size_t at, bool last) {
        stream_.put(piece, window.at(kDataOffset + at), Tagged{last && !flush});
      });
    }
    stream_.end([&window, source, issued_ns = now_ns()](const Outcome&, Record& done) {
      done.with("issued_ns", issued_ns);
      const Versions seen = sample(window.data(), window.id(), 1024);
      paint(source, kScribble);
      if (window.still_open()) done.with("seen", seen.lowest);
    });
  }

  void read(const Window& window, std::uint32_t version, std::span<std::byte> copy) {
    const Stamp in_buffer = inspect(copy, kScribble);
    Record issue =
        stream_.step("get", window).with("version", version).with("in_buffer", in_buffer);
    if (in_batches_) {
      const bool poisoned = dice_.one_in(6);
      if (poisoned) issue.with("poison", stile::Errc::out_of_bounds);
      auto gets = begin_batch<stile::Get>(issue, window, copy);
      if (poisoned)
        gets[dice_.between(0, gets.size() - 1)].from = window.at(window.region().size());
      stream_.get(gets, Tagged::yes);
    } else {
      stream_.begin(issue);
      repeat([&] { stream_.get(spare_, window.at(kDataOffset)); });
      in_pieces(copy, [&](std::span<std::byte> piece, std::size_t at, bool last) {
        stream_.get(piece, window.at(kDataOffset + at), Tagged{last});
      });
    }
    const Stamp stamp = stamp_of(window.id(), version);
    stream_.end([copy, stamp, issued_ns = now_ns()](const Outcome&, Record& done) {
      done.with("issued_ns", issued_ns).with("found", inspect(copy, stamp));
      paint(copy, kScribble);
    });
  }

  // Only in a wide train. An epoch each time.
  template <typename Issue>
  void repeat(Issue issue) {
    if (spare_.empty() || dice_.one_in(3)) return;
    for (std::uint64_t left = dice_.between(1, kMostRepeats); left > 0; --left) {
      stream_.fence();
      issue();
    }
  }

  // One epoch, shuffled. Lengths cluster round the depth of the small queues.
  template <typename Operation>
  std::vector<Operation> begin_batch(Record& issue, const Window& window,
                                     std::span<std::byte> bytes) {
    const std::size_t length = dice_.one_in(3)   ? dice_.between(1, 100)
                               : dice_.one_in(3) ? dice_.between(2047, 2050)
                                                 : dice_.between(1000, 8000);
    std::vector<Operation> batch;
    for (std::size_t i = 0; i < length; ++i) {
      const std::size_t at = bytes.size() * i / length;
      const std::size_t end = bytes.size() * (i + 1) / length;
      batch.push_back({bytes.subspan(at, end - at), window.at(kDataOffset + at)});
    }
    std::ranges::shuffle(batch, std::mt19937_64(dice_.bits()));
    stream_.begin(issue.with("batch", length).with("queue_depth", queue_depth_));
    stream_.fence();
    return batch;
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
  bool in_batches_;
  std::size_t queue_depth_;
  std::vector<Buffers> buffers_;
  std::vector<std::byte> spare_;  ///< For the repeated gets of a wide train.
  std::uint32_t next_ = 1;
};

}  // namespace

std::unique_ptr<Workload> make_layers(Stream& stream, Dice& dice, Kind kind,
                                      const Options& options) {
  return std::make_unique<Layers>(stream, dice, kind, options);
}

}  // namespace history
