// Transfers whose own thread, or whose caller, runs out of memory.
#include "stile/transfers.hpp"

#include "starvation/shortage.hpp"
#include "transfers/sender.hpp"

namespace stile::test {
namespace {

using TransfersShortOfMemory = SenderAndReceiver;

TEST_F(TransfersShortOfMemory, EndAndAreAnnouncedOnlyIfWhole) {
  constexpr std::size_t kSize = 9 * kMiB;  // More than its caller issues.
  bool succeeded = false;
  for (std::int64_t successes = 0; !succeeded; successes += 1 + successes / 8) {
    Transfers starved(sender);
    Threads threads;
    const auto start = [&](std::size_t size_bytes, const TransferOptions& options) {
      const Pages from(part(static_cast<std::size_t>(successes), size_bytes));
      return must(starved.push(receiver.address(), from, {at(0), size_bytes}, options));
    };
    ASSERT_TRUE(noting_threads(threads, [&] { return start(0, {}); }).done());
    Errc outcome = Errc::origin_failed;
    try {
      const Shortage shortage(threads, successes, Shortage::kEndless);
      outcome = outcome_of(Shortage::exposed([&] { return start(kSize, notifying("whole")); }));
    } catch (const std::bad_alloc&) {
      EXPECT_EQ(receiver.notifications().size(), 0);
    }
    ASSERT_THAT(outcome, testing::AnyOf(Errc::ok, Errc::origin_failed));
    succeeded = outcome == Errc::ok;

    ASSERT_EQ(outcome_of(start(8, {})), Errc::ok);
    const std::size_t announced = take_notifications().size();
    EXPECT_TRUE(announced == 1 || (announced == 0 && !succeeded));
    const Bytes sent = part(static_cast<std::size_t>(successes), kSize);
    EXPECT_TRUE(announced == 0 || same(sent, Bytes(memory).first(kSize)));
  }
}

}  // namespace
}  // namespace stile::test
