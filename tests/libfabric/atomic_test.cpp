// Atomics in every form, and that the calls that ask agree with the calls that do.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <thread>

#include "libfabric/support/target.hpp"

namespace stile::test {
namespace {

constexpr std::uint64_t kUpdate = 0;

/// libfabric's definitions, from fi_atomic(3).
std::uint64_t model(fi_op op, std::uint64_t word, std::uint64_t operand, std::uint64_t comparand) {
  switch (op) {
    case FI_SUM:
      return word + operand;
    case FI_BAND:
      return word & operand;
    case FI_BOR:
      return word | operand;
    case FI_BXOR:
      return word ^ operand;
    case FI_ATOMIC_READ:
      return word;
    case FI_ATOMIC_WRITE:
      return operand;
    case FI_CSWAP:
      return word == comparand ? operand : word;
    default:
      ADD_FAILURE() << "operation " << op << " is advertised, and not tested";
      return word;
  }
}

class Atomics : public testing::Test, protected Link {
 protected:
  int valid(std::uint64_t family, fi_datatype type, fi_op op, std::size_t* count) {
    if (family == kUpdate) return fi_atomicvalid(port.ep(), type, op, count);
    if (family == FI_FETCH_ATOMIC) return fi_fetch_atomicvalid(port.ep(), type, op, count);
    return fi_compare_atomicvalid(port.ep(), type, op, count);
  }

  ssize_t post(std::uint64_t family, fi_datatype type, fi_op op, std::size_t count) {
    if (family == kUpdate) {
      return fi_atomic(port.ep(), operands.data(), count, nullptr, peer, 0, target.key, type, op,
                       context(7));
    }
    if (family == FI_FETCH_ATOMIC) {
      return fi_fetch_atomic(port.ep(), op == FI_ATOMIC_READ ? nullptr : operands.data(), count,
                             nullptr, results.data(), nullptr, peer, 0, target.key, type, op,
                             context(7));
    }
    return fi_compare_atomic(port.ep(), operands.data(), count, nullptr, comparands.data(), nullptr,
                             results.data(), nullptr, peer, 0, target.key, type, op, context(7));
  }

  void prepare() {
    std::ranges::copy(before, target.memory.begin());
    std::ranges::fill(results, std::byte{0});
    // Every other pair of 32-bit words matches, so some swaps of each width happen and some do not.
    comparands = before;
    for (std::size_t at = 0; at < kBytes; at += 16) comparands[at] = ~comparands[at];
  }

  /// That the first `count` words, and nothing else, were changed and fetched.
  void expect_applied(ssize_t posted, std::uint64_t family, fi_op op, std::size_t width,
                      std::size_t count) {
    ok(posted);
    const Entry entry = port.next();
    EXPECT_EQ(entry.error, 0) << entry.message;
    EXPECT_EQ(entry.context, context(7));
    EXPECT_EQ(entry.flags, FI_ATOMIC | (family == kUpdate ? FI_WRITE : FI_READ));
    std::vector<std::byte> expected = before;
    for (std::size_t at = 0; at < count * width; at += width) {
      const auto load = [&](const std::vector<std::byte>& bytes) {
        std::uint64_t word = 0;
        std::memcpy(&word, &bytes[at], width);
        return word;
      };
      const std::uint64_t after = model(op, load(before), load(operands), load(comparands));
      std::memcpy(&expected[at], &after, width);
    }
    EXPECT_TRUE(same(target.bytes(0, kBytes), expected));
    const std::size_t fetched = family == kUpdate ? 0 : count * width;
    EXPECT_TRUE(same(Bytes(results).first(fetched), ConstBytes(before).first(fetched)));
    EXPECT_TRUE(untouched(Bytes(results).subspan(fetched)));
    prepare();
  }

  /// Five 64-bit words, in two segments with an empty one between.
  static std::array<fi_ioc, 3> cut(std::vector<std::byte>& bytes, std::size_t first) {
    return {{{bytes.data(), first}, {nullptr, 0}, {&bytes[first * 8], 5 - first}}};
  }

  static constexpr std::size_t kBytes = kKiB;
  const std::vector<std::byte> before = pattern(kBytes, 2);
  std::vector<std::byte> operands = pattern(kBytes, 3);
  std::vector<std::byte> comparands;
  std::vector<std::byte> results = std::vector<std::byte>(kBytes);
};

TEST_F(Atomics, AllThatIsAdvertisedWorksAndAllElseIsRefused) {
  prepare();
  int advertised = 0;
  for (const std::uint64_t family :
       std::array<std::uint64_t, 3>{kUpdate, FI_FETCH_ATOMIC, FI_COMPARE_ATOMIC}) {
    for (int pair = 0; pair < (FI_UINT128 + 1) * FI_ATOMIC_OP_LAST; ++pair) {
      const auto type = static_cast<fi_datatype>(pair / FI_ATOMIC_OP_LAST);
      const auto op = static_cast<fi_op>(pair % FI_ATOMIC_OP_LAST);
      SCOPED_TRACE(testing::Message() << "family " << family << ", type " << type << ", op " << op);
      std::size_t count = 0;
      fi_atomic_attr attr{};
      const int answer = valid(family, type, op, &count);
      ASSERT_EQ(fi_query_atomic(port.domain.get(), type, op, &attr, family), answer);
      if (answer != 0) {
        EXPECT_EQ(answer, -FI_EOPNOTSUPP);
        EXPECT_EQ(post(family, type, op, 1), -FI_EOPNOTSUPP);
        continue;
      }
      ++advertised;
      EXPECT_EQ(attr.count, count);
      EXPECT_EQ(attr.size, type == FI_INT32 || type == FI_UINT32 ? 4U : 8U);
      expect_applied(post(family, type, op, 1), family, op, attr.size, 1);
      expect_applied(post(family, type, op, count), family, op, attr.size, count);
      EXPECT_EQ(post(family, type, op, count + 1), -FI_EMSGSIZE);
    }
  }
  EXPECT_EQ(advertised, 4 * (5 + 6 + 1));
}

TEST_F(Atomics, VectorCallsPairWordsWhereverTheSegmentsEnd) {
  prepare();
  const auto in = cut(operands, 1);
  const auto compared = cut(comparands, 2);
  auto out = cut(results, 4);
  expect_applied(fi_atomicv(port.ep(), in.data(), nullptr, 3, peer, 0, target.key, FI_INT64, FI_SUM,
                            context(7)),
                 kUpdate, FI_SUM, 8, 5);
  expect_applied(fi_fetch_atomicv(port.ep(), in.data(), nullptr, 3, out.data(), nullptr, 3, peer, 0,
                                  target.key, FI_INT64, FI_BXOR, context(7)),
                 FI_FETCH_ATOMIC, FI_BXOR, 8, 5);
  expect_applied(
      fi_compare_atomicv(port.ep(), in.data(), nullptr, 3, compared.data(), nullptr, 3, out.data(),
                         nullptr, 3, peer, 0, target.key, FI_INT64, FI_CSWAP, context(7)),
      FI_COMPARE_ATOMIC, FI_CSWAP, 8, 5);
  EXPECT_EQ(fi_fetch_atomicv(port.ep(), in.data(), nullptr, 3, out.data(), nullptr, 1, peer, 0,
                             target.key, FI_INT64, FI_SUM, nullptr),
            -FI_EINVAL);
}

TEST_F(Atomics, MessageCallsTakeSegmentsAtTheTargetToo) {
  prepare();
  const auto in = cut(operands, 1);
  const auto compared = cut(comparands, 2);
  auto out = cut(results, 4);
  const std::array<fi_rma_ioc, 2> remote = {{{0, 3, target.key}, {24, 2, target.second_key}}};
  fi_msg_atomic message{in.data(), nullptr,   3,      peer,      remote.data(),
                        2,         FI_UINT64, FI_SUM, context(7)};
  expect_applied(fi_atomicmsg(port.ep(), &message, 0), kUpdate, FI_SUM, 8, 5);
  expect_applied(fi_fetch_atomicmsg(port.ep(), &message, out.data(), nullptr, 3, 0),
                 FI_FETCH_ATOMIC, FI_SUM, 8, 5);
  message.op = FI_CSWAP;
  expect_applied(fi_compare_atomicmsg(port.ep(), &message, compared.data(), nullptr, 3, out.data(),
                                      nullptr, 3, 0),
                 FI_COMPARE_ATOMIC, FI_CSWAP, 8, 5);
}

TEST_F(Atomics, AnInjectedOneCountsButMakesNoEntry) {
  std::array<std::uint32_t, 2> addends = {5, 6};
  ok(fi_inject_atomic(port.ep(), addends.data(), 2, peer, 4, target.key, FI_UINT32, FI_SUM));
  addends = {};
  ok(fi_cntr_wait(port.writes.get(), 1, kPatienceMs));
  EXPECT_EQ(target.word<std::uint32_t>(4), 5U);
  EXPECT_EQ(target.word<std::uint32_t>(8), 6U);
  EXPECT_TRUE(port.queue_is_empty());
}

TEST_F(Atomics, ThreadsThatShareAnEndpointFetchEachValueOnceWhileLanesAreKilled) {
  constexpr std::size_t kThreads = 4;
  constexpr std::size_t kEach = 2000;
  std::vector<std::uint64_t> fetched(kThreads * kEach);
  const auto work = [&](std::size_t thread) {
    const std::uint64_t one = 1;
    for (std::size_t i = 0; i < kEach; ++i) {
      ok(fi_fetch_atomic(port.ep(), &one, 1, nullptr, &fetched[thread * kEach + i], nullptr, peer,
                         0, target.key, FI_UINT64, FI_SUM, nullptr));
      if (i % 250 == 100)
        must(target.control().inject({.action = FaultAction::kill, .duration = 0us}));
      if (i >= 50) {
        EXPECT_EQ(port.next().error, 0);  // Whichever thread's it is.
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    for (std::size_t thread = 0; thread < kThreads; ++thread) threads.emplace_back(work, thread);
  }
  ok(fi_cntr_wait(port.reads.get(), fetched.size(), kPatienceMs));
  std::vector<std::uint64_t> expected(fetched.size());
  std::iota(expected.begin(), expected.end(), 0);
  std::ranges::sort(fetched);
  EXPECT_EQ(fetched, expected);
  EXPECT_EQ(target.word(0), fetched.size());
}

}  // namespace
}  // namespace stile::test
