// Two nodes in one process, whose application has a GPU. Suites whose names begin with AnyDriver
// can run on a real one too (memory/application.hpp).
#pragma once

#include <gmock/gmock.h>

#include <bit>
#include <deque>

#include "cuda/stand_in.hpp"
#include "memory/application.hpp"
#include "stile/stile.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {

enum class Where : std::uint8_t { host, device };

/// Memory of either kind, full of zeros, as the application sees it.
class Heap {
 public:
  [[nodiscard]] static memory::cuda::Address address_of(ConstBytes bytes) {
    return std::bit_cast<memory::cuda::Address>(bytes.data());
  }

  [[nodiscard]] Bytes allocate(std::size_t size, Where where = Where::device) {
    if (where == Where::host) return on_host_.emplace_back(size);
    return {std::bit_cast<std::byte*>(gpu.allocate(size)), size};
  }
  [[nodiscard]] Bytes block(std::size_t size, std::uint64_t seed, Where where = Where::device) {
    const Bytes bytes = allocate(size, where);
    write(bytes, pattern(size, seed));
    return bytes;
  }
  void write(Bytes to, const Contents& contents) {
    if (is_on_host(to)) {
      std::ranges::copy(contents, to.begin());
    } else {
      gpu.write(address_of(to), contents);
    }
  }
  [[nodiscard]] Contents read(ConstBytes from) {
    if (is_on_host(from)) return {from.begin(), from.end()};
    return gpu.read(address_of(from), from.size());
  }
  [[nodiscard]] bool holds(ConstBytes bytes, std::uint64_t seed) {
    return same(read(bytes), pattern(bytes.size(), seed));
  }

  // Only on the stand-in.
  void set_health(stand_in::Health health) const { stand_in::set_health(gpu.device(), health); }
  [[nodiscard]] stand_in::Usage usage() const { return stand_in::usage(gpu.device()); }
  /// Stalls the device, and returns once `issue` has made the node give it a copy.
  template <typename Issue>
  void stall_with(const Issue& issue) const {
    set_health(stand_in::Health::stalled);
    const std::size_t before = usage().ranges_issued;
    issue();
    stand_in::await(gpu.device(), &stand_in::Usage::ranges_issued, before + 1);
  }

  Application gpu;

 private:
  [[nodiscard]] bool is_on_host(ConstBytes bytes) const {
    return std::ranges::any_of(on_host_, [&](const Contents& each) {
      return address_of(bytes) - address_of(each) < each.size();
    });
  }

  std::deque<Contents> on_host_;
};

class Scene : public testing::Test, public Heap {
 protected:
  void TearDown() override { EXPECT_THAT(stand_in::take_misuses(), testing::IsEmpty()); }

  [[nodiscard]] Region& expose(Bytes memory) {
    return regions.emplace_back(must(target.register_region(memory)));
  }
  [[nodiscard]] RemoteAddress start_of(Bytes memory) { return expose(memory).handle().at(0); }
  [[nodiscard]] Errc next() const { return next_completion(origin.completions()).code; }
  [[nodiscard]] Errc finish(const Status& issued) const {
    must(issued);
    return next();
  }
  /// The put's completion comes first, and then the add's.
  void hand_off(ConstBytes block, RemoteAddress to) {
    must(peer.put(block, to, Tag{}));
    peer.fence();
    if (!peer.add(counter_at, 1, Tag{})) must(peer.flush({}));
  }
  [[nodiscard]] std::uint64_t count() const { return read_counter(counter); }

  std::uint64_t counter = 0;
  Node target = must(Node::start({}));
  Node origin = must(Node::start({}));
  std::deque<Region> regions;
  const RemoteAddress counter_at = start_of(std::as_writable_bytes(std::span(&counter, 1)));
  Endpoint peer = origin.connect(target.address());
};

}  // namespace stile::test
