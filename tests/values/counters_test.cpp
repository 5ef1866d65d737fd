#include <gtest/gtest.h>

#include <bit>
#include <numeric>
#include <set>

#include "stile/snapshot.hpp"

namespace stile::test {
namespace {

TEST(Counters, AddUpWordByWord) {
  using Words = std::array<std::uint64_t, sizeof(Counters) / sizeof(std::uint64_t)>;
  Words words{};
  std::iota(words.begin(), words.end(), 1);
  auto sum = std::bit_cast<Counters>(words);
  sum += std::bit_cast<Counters>(words);
  for (std::uint64_t& word : words) word *= 2;
  EXPECT_EQ(std::bit_cast<Words>(sum), words);
}

TEST(Counters, HaveDistinctNames) {
  std::set<std::string_view> names;
  for (const CounterField& field : kCounterFields) names.insert(field.name);
  EXPECT_EQ(names.size(), kCounterFields.size());
}

}  // namespace
}  // namespace stile::test
