// Nodes on different processors use different libraries, and must understand each other.
#include "lanes/aes_gcm.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "lanes/record.hpp"
#include "os/pages.hpp"
#include "support/blocks.hpp"

namespace stile::lanes {
namespace {

using Library = AesGcm::Library;

template <typename Octets>
std::string hex(const Octets& octets) {
  return fmt::format("{:02x}", fmt::join(octets, ""));
}

// The first two test cases of GCM's specification.
TEST(AesGcm, EachLibraryGivesThePublishedAnswers) {
  for (const Library library : {Library::nettle, AesGcm::fastest()}) {
    const auto gcm = AesGcm::make({}, library);
    std::array<std::uint8_t, 16> block{};
    const MutableBytes bytes = std::as_writable_bytes(std::span(block));
    EXPECT_EQ(hex(gcm->sign({}, bytes.first(0))), "58e2fccefa7e3061367f1d57a4e7455a");
    EXPECT_EQ(hex(gcm->encrypt({}, bytes, bytes.data())), "ab6e47d42cec13bdf53a67b21257bddf");
    EXPECT_EQ(hex(block), "0388dace60b6a392f328c2b971b2fe78");
  }
}

TEST(AesGcm, TheVectorCodeAgreesWithThePortableAtAnyLengthAndAlignment) {
  if (AesGcm::fastest() == Library::nettle) GTEST_SKIP() << "there is only the portable code";
  std::mt19937_64 random(1);
  const auto any_octet = [&] { return static_cast<std::uint8_t>(random()); };
  const std::vector<std::byte> source = test::pattern(2 * kMaxChunkBytes, 1);
  for (std::size_t size = kMaxChunkBytes; size > 0; size -= size > 2100 ? 61 : 1) {
    SCOPED_TRACE(size);
    AesGcm::Key key;
    AesGcm::Nonce nonce;
    std::ranges::generate(key, any_octet);
    std::ranges::generate(nonce, any_octet);
    const auto portable = AesGcm::make(key, Library::nettle);
    const auto vector = AesGcm::make(key);
    const Bytes plain = Bytes(source).subspan(random() % kCacheLineBytes, size);
    ASSERT_EQ(vector->sign(nonce, plain), portable->sign(nonce, plain));

    for (const auto& [sender, receiver] :
         {std::pair(&*vector, &*portable), {&*portable, &*vector}}) {
      // No sanitizer sees what assembly writes, hence the margins.
      std::vector<std::byte> room(size + 2 * kCacheLineBytes);
      const std::size_t at = random() % kCacheLineBytes;
      const MutableBytes wire = MutableBytes(room).subspan(at, size);
      const AesGcm::Tag tag = sender->encrypt(nonce, plain, wire.data());
      ASSERT_EQ(receiver->decrypt(nonce, wire), tag);
      ASSERT_TRUE(test::same(wire, plain));
      ASSERT_TRUE(test::untouched(Bytes(room).first(at)));
      ASSERT_TRUE(test::untouched(Bytes(room).subspan(at + size)));
    }
  }
}

// A caller's buffer may begin or end its mapping, and vector code likes to read whole registers.
TEST(AesGcm, NoByteIsReadBeyondEitherEndOfAMessage) {
  const auto page_bytes = static_cast<std::size_t>(::getpagesize());
  const MappedPages pages(3 * page_bytes, false);
  for (const std::size_t guard : {0, 2})
    ASSERT_EQ(::mprotect(&pages.bytes()[guard * page_bytes], page_bytes, PROT_NONE), 0);
  const Bytes page = pages.bytes().subspan(page_bytes, page_bytes);
  const auto gcm = AesGcm::make({1});
  std::vector<std::byte> wire(page_bytes);
  for (std::size_t size = 1; size <= page_bytes; ++size) {
    ASSERT_EQ(gcm->sign({}, page.first(size)), gcm->sign({}, page.last(size)));
    ASSERT_EQ(gcm->encrypt({}, page.first(size), wire.data()),
              gcm->encrypt({}, page.last(size), wire.data()));
  }
}

}  // namespace
}  // namespace stile::lanes
