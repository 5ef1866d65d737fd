#include "support/pair.hpp"

#include <algorithm>

namespace stile::test {
namespace {

Node start_origin(const Pair::Options& options) {
  Config config = config_for(private_lanes(options.lanes));
  config.queue_depth = options.queue_depth;
  config.streams = options.streams;
  return must(Node::start(config));
}

}  // namespace

Completion next_completion(const CompletionQueue& queue) {
  const auto completion = queue.wait(kPatience);
  if (!completion) throw std::runtime_error("an operation never completed");
  return *completion;
}

Pair::Pair(const Options& options)
    : target({.size_bytes = options.size_bytes, .listen = private_lanes(options.lanes)}),
      origin(start_origin(options)),
      endpoint(origin.connect(target.address())) {}

Bytes Pair::buffer(std::size_t size_bytes) {
  return buffers.emplace_back(size_bytes);
}

Bytes Pair::block(std::size_t size_bytes, std::uint64_t seed) {
  return buffers.emplace_back(pattern(size_bytes, seed));
}

Errc Pair::flush() {
  constexpr Tag kFlush{0xf1f1f1f1f1f1f1f1};
  insist([&] { return endpoint.flush(kFlush); });
  const Completion completion = next();
  EXPECT_EQ(completion.tag, kFlush.value) << "an earlier completion was still in the queue";
  return completion.code;
}

void Pair::hand_off(ConstBytes block, std::size_t slot, OptionalTag tag) {
  for (std::size_t at = 0; at < block.size(); at += kPieceBytes) {
    must(endpoint.put(block.subspan(at, std::min(kPieceBytes, block.size() - at)),
                      target.at(slot + at)));
  }
  endpoint.fence();
  must(endpoint.add(target.at(kCounter), 1, tag));
}

void Pair::use_lanes(std::optional<unsigned> only) {
  const ConstBytes filler = buffer(2 * kBlockBytes);
  const auto before = state().lanes;
  await("the lanes carry data", [&] {
    must(endpoint.put(filler, target.at(target.memory().size() - filler.size())));
    if (flush() != Errc::ok) throw std::runtime_error(std::string(endpoint.error()->message()));
    const auto lanes = state().lanes;
    for (unsigned i = 0; i < lanes.size(); ++i) {
      const bool wanted = only ? i == *only : !lanes[i].fallback;
      const bool used = works(lanes[i].state) && lanes[i].sent_bytes > before[i].sent_bytes;
      if (wanted && !used) return false;
    }
    return true;
  });
}

unsigned Pair::busiest_lane() const {
  const auto lanes = state().lanes;
  const auto busiest =
      std::max_element(lanes.begin(), lanes.end(), [](const auto& a, const auto& b) {
        return a.unacknowledged_operations < b.unacknowledged_operations;
      });
  return static_cast<unsigned>(busiest - lanes.begin());
}

namespace {

/// To watch bytes land is a race on purpose, which a sanitizer sees if the target is in our
/// process.
__attribute__((no_sanitize("thread"))) bool any_has_landed(ConstBytes bytes) {
  const volatile std::byte* const start = bytes.data();
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    if (start[at] != std::byte{}) return true;
  }
  return false;
}

}  // namespace

void await_half_written(ConstBytes piece) {
  await("the start of the piece lands",
        [&] { return any_has_landed(piece.subspan(piece.size() / 4, 1)); });
  if (any_has_landed(piece.last(piece.size() / 4)))
    throw std::runtime_error("the piece was not stopped");
}

std::string action_name(const testing::TestParamInfo<FaultAction>& info) {
  constexpr std::array kNames{"Stall", "Drop", "Kill"};
  return kNames.at(static_cast<std::size_t>(info.param));
}

}  // namespace stile::test
