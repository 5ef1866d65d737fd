// Puts and gets by reference between two fresh nodes, with each allocation failing in turn.
#pragma once

#include <gmock/gmock.h>

#include <functional>

#include "starvation/shortage.hpp"
#include "support/blocks.hpp"
#include "support/pair.hpp"

namespace stile::test {

struct Moving {
  static constexpr std::size_t kBytes = 128 * kKiB;

  /// Of kBytes: what a node is given, and where a test finds its contents.
  struct Buffer {
    std::span<std::byte> given;
    std::span<std::byte> contents = given;
  };
  enum class End : std::uint8_t { origin, target };

  /// Until several runs on end get through untouched.
  void fail_each_allocation(End end, std::int64_t failures) const {
    constexpr int kCleanRuns = 5;
    std::int64_t successes = 0;
    for (int clean = 0; clean < kCleanRuns && !testing::Test::HasFailure(); ++successes) {
      SCOPED_TRACE(testing::Message() << "after " << successes << " allocations");
      run(end, successes, failures);
      clean = Shortage::failures() == 0 ? clean + 1 : 0;
    }
    EXPECT_GT(successes, 20) << "hardly anything was allocated";
  }

  Config of_origin;
  Config of_target;
  Buffer out;
  Buffer back;
  Buffer theirs;

 private:
  void run(End end, std::int64_t successes, std::int64_t failures) const {
    Threads origins;
    Threads targets;
    Node origin = noting_threads(origins, [&] { return must(Node::start(of_origin)); });
    Node target = noting_threads(targets, [&] { return must(Node::start(of_target)); });
    const Exposure source = must(origin.expose(out.given, /*readable=*/true));
    const Exposure destination = must(origin.expose(back.given, /*readable=*/false));
    Region region = must(target.register_region(theirs.given));
    Endpoint endpoint = origin.connect(target.address());

    std::uint64_t seed = 0;
    const auto outcome = [&](const Status& accepted) {
      return accepted ? next_completion(origin.completions()).code : accepted.error().code();
    };
    const auto go_round = [&] {
      fill_pattern(out.contents, ++seed);
      Errc code = outcome(endpoint.put(out.given, region.handle().at(0), Tag{}));
      if (code == Errc::ok) code = outcome(endpoint.get(back.given, region.handle().at(0), Tag{}));
      EXPECT_TRUE(code != Errc::ok || same(back.contents, out.contents));
      return code;
    };

    // Staging has its own test. A short put makes no mover.
    const bool is_on_a_gpu = out.given.data() != out.contents.data();
    ASSERT_TRUE(!is_on_a_gpu || outcome(endpoint.put(out.given.first(8), region.handle().at(0),
                                                     Tag{})) == Errc::ok);
    const Shortage shortage(end == End::origin ? origins : targets, successes, failures);
    Errc code = Errc::ok;
    await("a get is pulled, or memory runs out", [&] {
      code = go_round();
      return code != Errc::ok || Shortage::failures() > 0 ||
             origin.snapshot().counters.pulled_bytes >= 2 * kBytes;
    });
    Shortage::end();
    EXPECT_THAT(code,
                testing::AnyOf(Errc::ok, end == End::origin ? Errc::origin_failed : Errc::ok));
    // One that was struck after its last operation learns of it from the first reset.
    await("a reset succeeds", [&] { return outcome(endpoint.reset(Tag{})) == Errc::ok; });
    EXPECT_EQ(go_round(), Errc::ok);
    must(region.revoke());
  }
};

}  // namespace stile::test
