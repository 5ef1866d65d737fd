// Endpoints that a rejection does not stop, on real sockets.
#include "nodes.hpp"

namespace stile::test {
namespace {

struct SoftRefusals : TwoNodes {
  SoftRefusals() : TwoNodes(Refusals::soft) {}
};

TEST_F(SoftRefusals, OfEveryKindOfOperationLeaveTheEndpointWorking) {
  std::array<std::byte, 8> word{};
  must(endpoint.put(ConstBytes(source).first(kBlockBytes), at(memory.size() - kMiB), Tag{}));
  must(endpoint.get(word, at(memory.size()), Tag{}));
  must(endpoint.add(at(1), 1, Tag{}));
  must(endpoint.fetch_add(at(1), 1, Tag{}));
  must(endpoint.add(at(0), 5, Tag{}));
  for (const Errc code :
       {Errc::out_of_bounds, Errc::out_of_bounds, Errc::misaligned, Errc::misaligned, Errc::ok}) {
    const Completion done = next();
    EXPECT_EQ(done.code, code);
    EXPECT_EQ(static_cast<Errc>(done.value), code);
  }
  EXPECT_FALSE(endpoint.error());
  receiver.reset();
  EXPECT_EQ(number_in(memory), 5U);
  EXPECT_TRUE(untouched(ConstBytes(memory).last(kMiB)));
}

TEST_F(SoftRefusals, ForbidFencesReleasesAndOperationsWithNoTag) {
  EXPECT_THAT(endpoint.add(at(0), 1), FailsWith(Errc::invalid_argument, "tag"));
  EXPECT_THAT(endpoint.atomic({.at = at(0), .operand = 1, .release = true}, Tag{}),
              FailsWith(Errc::invalid_argument, "release"));
  EXPECT_THAT(endpoint.notify({}, Tag{}), FailsWith(Errc::invalid_argument, "release"));
  endpoint.fence();
  must(endpoint.flush(Tag{}));
  EXPECT_TRUE(next().ok());
  EXPECT_THAT(endpoint.add(at(0), 1, Tag{}), FailsWith(Errc::invalid_argument, "fence"));
  must(endpoint.reset());
  must(endpoint.fetch_add(at(0), 1, Tag{}));
  const Completion done = next();
  EXPECT_TRUE(done.ok());
  EXPECT_EQ(done.value, 0U);
}

TEST_F(SoftRefusals, LetOnlyWholeBatchesBeAnnouncedWhileLanesFail) {
  constexpr std::size_t kPages = 8;
  constexpr std::size_t kPageBytes = 16 * kKiB;
  constexpr std::size_t kBytes = kPages * kPageBytes;
  const std::uint64_t count = source.size() / kBytes;
  const auto is_bad = [](std::uint64_t number) { return number % 3 == 1; };
  for (std::uint64_t sent = 0, number = 0; number < count; ++number) {
    for (; sent < std::min(count, number + 8); ++sent) {
      std::vector<Put> pages;
      for (std::size_t offset = sent * kBytes; pages.size() < kPages; offset += kPageBytes) {
        pages.push_back({ConstBytes(source).subspan(offset, kPageBytes), at(offset)});
      }
      if (is_bad(sent)) pages[sent % kPages].to = at(memory.size());
      must(endpoint.put_then_call(pages, {Service::notifications, bytes_of(sent)}, Tag{sent}));
      perhaps_break_a_lane();
    }
    const Completion done = next();
    ASSERT_EQ(done.code, is_bad(number) ? Errc::cancelled : Errc::ok);
    ASSERT_EQ(static_cast<Errc>(done.value), is_bad(number) ? Errc::out_of_bounds : Errc::ok);
    if (is_bad(number)) continue;
    ASSERT_EQ(number_in(notifications.poll().value().data), number);
    ASSERT_TRUE(same(ConstBytes(memory).subspan(number * kBytes, kBytes),
                     ConstBytes(source).subspan(number * kBytes, kBytes)));
  }
  EXPECT_FALSE(notifications.poll());
  EXPECT_GT(sender.snapshot().counters.reissued_operations, 0U);
}

TEST_F(SoftRefusals, OfTheFirstOfMoreGetsThanAWindowRefuseTheirCall) {
  std::vector<std::byte> into(70'000);
  std::vector<Get> gets;
  gets.reserve(into.size());
  for (std::byte& byte : into) gets.push_back({{&byte, 1}, at(0)});
  for (const bool bad : {true, false}) {
    gets.front().from = at(bad ? memory.size() : 0);
    must(endpoint.get_then_call(gets, {Service::notifications}, Tag{}));
    EXPECT_EQ(next().code, bad ? Errc::cancelled : Errc::ok);
    EXPECT_EQ(notifications.size(), bad ? 0U : 1U);
  }
}

}  // namespace
}  // namespace stile::test
