// Somebody else has one of the ports at which an origin expects its peer.
#include <gtest/gtest-spi.h>

#include <cstring>
#include <map>
#include <mutex>

#include "hostile/victim.hpp"
#include "lanes/handshake.hpp"
#include "node/directory.hpp"
#include "support/checks.hpp"
#include "support/forwarder.hpp"

namespace stile::test {
namespace {

using namespace protocol;
using Squatter = Victim;

// Expected to fail, for as long as what crosses a lane is not signed. See docs/security.md.
TEST_F(Squatter, KnownIssueWhoeverHasReadAHelloCanTakeThePlaceOfItsEndpointsNextOperation) {
  constexpr std::size_t kHelloAt =
      sizeof(lanes::Handshake::Reply) + sizeof(lanes::Seal) + sizeof(wire::Header);
  std::mutex mutex;
  std::map<std::uint64_t, std::vector<std::byte>> said;  // By connection.
  const Forwarder squatter(port(), [&](const Forwarder::Passage& passage) {
    const std::lock_guard lock(mutex);
    if (passage.outward)
      std::ranges::copy(passage.bytes, std::back_inserter(said[passage.connection]));
  });
  Endpoint endpoint = honest.connect({{{squatter.front()}}});
  must(endpoint.ping(Tag{}));
  ASSERT_TRUE(honest.completions().wait(kPatience).value().ok());

  wire::Hello hello;
  for (const std::lock_guard lock(mutex); const auto& each : said) {
    const std::vector<std::byte>& bytes = each.second;
    if (bytes.size() >= kHelloAt + sizeof hello)
      std::memcpy(&hello, &bytes[kHelloAt], sizeof hello);
  }
  hello.lane = LaneId{9};
  RawPeer member(port());
  ASSERT_TRUE(member.shake_hands(key) && member.say_hello(hello));
  const wire::Descriptor nothing{.opcode = wire::Opcode::get, .key = node::Directory::kKey};
  ByteQueue frames;
  append_bundle(frames, {hello.start + 1, hello.start}, std::array{nothing});
  member.send(frames.bytes());
  ASSERT_TRUE(member.receive_ack());

  const std::array<std::byte, 8> ones = {std::byte{1}};
  must(endpoint.put(ones, bait.handle().at(0), Tag{}));
  const bool ok = honest.completions().wait(kPatience).value().ok();
  const bool lost = ok && changed_bytes() == 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lost), "lost");
}

}  // namespace
}  // namespace stile::test
