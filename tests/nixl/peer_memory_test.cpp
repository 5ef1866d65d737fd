// An owner registers and deregisters at random, and its metadata is added late and out of order.
#include "nixl/peer_memory.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace stile::nixl {
namespace {

bool overlap(const Registration& a, const Registration& b) {
  return a.address < b.end() && b.address < a.end();
}

bool has(const std::vector<Registration>& all, const Registration& one) {
  return std::ranges::find(all, one) != all.end();
}

struct Edition {
  Metadata metadata;
  std::vector<Registration> living;

  /// It speaks of those addresses, and that registration had ended or had yet to begin.
  [[nodiscard]] bool denies(const Registration& one) const {
    const auto meets = [&](const Registration& each) { return overlap(each, one); };
    return !has(living, one) &&
           (!metadata.is_partial || std::ranges::any_of(metadata.registrations, meets));
  }
};

std::vector<Edition> make_editions(std::mt19937& draw) {
  std::vector<Edition> editions;
  std::vector<Registration> living;
  for (std::uint64_t number = 1; number <= 12; ++number) {
    const Registration fresh{draw() % 8, 1 + draw() % 4, RegionKey{number}};
    const auto same = std::ranges::find_if(living, [&](const Registration& each) {
      return each.address == fresh.address && each.size_bytes == fresh.size_bytes;
    });
    if (same != living.end()) living.erase(same);
    if (!living.empty() && draw() % 2 == 0)
      living.erase(living.begin() + static_cast<std::ptrdiff_t>(draw() % living.size()));
    living.push_back(fresh);

    Metadata metadata;
    metadata.edition = number;
    metadata.is_partial = draw() % 4 != 0;
    for (const Registration& each : living) {
      if (!metadata.is_partial || draw() % 2 == 0) metadata.registrations.push_back(each);
    }
    const Coverage listed(metadata.registrations);
    for (const Registration& each : living) {
      if (listed.meets(each) && !has(metadata.registrations, each))
        metadata.others.push_back(digest_of(each.key));
    }
    editions.push_back({metadata, living});
  }
  return editions;
}

bool knows(const PeerMemory& memory, const Registration& one) {
  const Registration* const found = memory.coverage()->find(one.address, one.size_bytes);
  return found != nullptr && *found == one;
}

TEST(PeerMemory, InOrderKeepsJustWhatNoLaterMetadataDenies) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 draw(seed);
    PeerMemory memory;
    std::vector<Registration> expected;
    std::vector<Registration> denied;
    for (const Edition& each : make_editions(draw)) {
      ASSERT_TRUE(memory.add(each.metadata)) << seed;
      const auto is_denied = [&](const Registration& one) { return each.denies(one); };
      std::ranges::copy_if(expected, std::back_inserter(denied), is_denied);
      std::erase_if(expected, is_denied);
      std::ranges::copy(each.metadata.registrations, std::back_inserter(expected));
      for (const Registration& one : expected) ASSERT_TRUE(knows(memory, one)) << seed;
      for (const Registration& one : denied) ASSERT_FALSE(knows(memory, one)) << seed;
    }
  }
}

TEST(PeerMemory, InAnyOrderKeepsWhatStillLives) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 draw(seed);
    std::vector<Edition> editions = make_editions(draw);
    const std::vector<Registration> living = editions.back().living;
    std::shuffle(editions.begin(), editions.end(), draw);
    PeerMemory memory;
    std::vector<Registration> expected;
    for (const Edition& each : editions) {
      const auto lives = [&](const Registration& one) { return has(living, one); };
      const std::vector<Registration>& listed = each.metadata.registrations;
      if (memory.add(each.metadata)) {
        std::ranges::copy_if(listed, std::back_inserter(expected), lives);
      } else {
        ASSERT_FALSE(std::ranges::all_of(listed, lives)) << seed;
      }
      for (const Registration& one : expected) ASSERT_TRUE(knows(memory, one)) << seed;
    }
  }
}

TEST(PeerMemory, ThatIsAddedAgainAndAgainNeverLeadsToMemoryThatCameAfterItsOwn) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 draw(seed);
    const std::vector<Edition> editions = make_editions(draw);
    PeerMemory memory;
    for (int turn = 0; turn < 30; ++turn) {
      const Edition& added = editions[draw() % editions.size()];
      if (!memory.add(added.metadata)) continue;
      for (const Registration& meant : added.metadata.registrations) {
        for (std::uint64_t at = meant.address; at < meant.end(); ++at) {
          const Registration* const found = memory.coverage()->find(at, 1);
          // Two that have lived at one time are the same memory.
          const auto has_both = [&](const Edition& each) {
            return has(each.living, meant) && has(each.living, *found);
          };
          ASSERT_TRUE(found == nullptr || std::ranges::any_of(editions, has_both)) << seed;
        }
      }
    }
  }
}

}  // namespace
}  // namespace stile::nixl
