// The handshake: its versions, and what damage and meddling can do to it.
#include <gmock/gmock.h>
#include <sodium.h>

#include <cstring>
#include <functional>
#include <set>

#include "lanes/link.hpp"
#include "support/checks.hpp"
#include "support/handshakes.hpp"

namespace stile::lanes {
namespace {

using test::await;
using test::must;
using testing::HasSubstr;
using Role = Handshake::Role;

const Address kAcceptors = must(Address::parse("10.0.0.1:7000,[fd00::1]:7001,+10.0.2.1:7002"));

class Handshakes : public testing::Test {
 protected:
  void SetUp() override { ASSERT_GE(sodium_init(), 0); }

  const ClusterKey key = ClusterKey::generate();
  Credentials of_dialler{.key = key};
  Credentials of_acceptor{.key = key, .identity = {kAcceptors}};
};

class InMemory : public Handshakes {
 protected:
  struct End {
    Handshake handshake;
    std::vector<std::byte> sent{};
    std::size_t read_bytes = 0;
    std::string error{};
  };
  /// Is shown all that an end has sent, each time that grows by what is from `fresh` on.
  using Meddler = std::function<void(Role sender, MutableBytes sent, std::size_t fresh)>;

  /// Carries a byte at a time, for as long as there are any.
  void shake(const Meddler& meddle = [](Role, MutableBytes, std::size_t) {}) {
    Handshake::Setting setting{.sought = {kAcceptors.lanes[2].socket, kAcceptors, {}, claim},
                               .lane = 2};
    dialler.reset(new End{{Role::dialler, of_dialler, setting}});
    setting.host = acceptors_host;
    acceptor.reset(new End{{Role::acceptor, of_acceptor, setting}});
    collect(Role::acceptor, *acceptor, meddle);
    for (int round = 0; round < 2; ++round) {
      carry(Role::dialler, *dialler, *acceptor, meddle);
      carry(Role::acceptor, *acceptor, *dialler, meddle);
    }
  }

  NameDigest claim{};
  std::shared_ptr<const ports::Host> acceptors_host;
  std::unique_ptr<End> dialler;
  std::unique_ptr<End> acceptor;

 private:
  static void collect(Role sender, End& from, const Meddler& meddle) {
    const Bytes output = from.handshake.output();
    const std::size_t fresh = from.sent.size();
    from.sent.insert(from.sent.end(), output.begin(), output.end());
    from.handshake.wrote(output.size());
    if (!output.empty()) meddle(sender, from.sent, fresh);
  }

  static void carry(Role sender, End& from, End& to, const Meddler& meddle) {
    collect(sender, from, meddle);
    while (to.read_bytes < from.sent.size() && !to.handshake.input().empty()) {
      to.handshake.input()[0] = from.sent[to.read_bytes++];
      if (const Status status = to.handshake.received(1); !status) {
        to.error = status.error().message();
      }
    }
  }
};

TEST_F(InMemory, TheDiallerLearnsTheAcceptorsLanesAndWhichOneItReached) {
  shake();
  ASSERT_TRUE(dialler->handshake.admitted() && acceptor->handshake.admitted());
  EXPECT_EQ(dialler->handshake.answerer().address, kAcceptors);
  EXPECT_EQ(dialler->handshake.answerer().lane, 2U);
}

TEST_F(InMemory, ANameIsSoughtOnlyIfBothEndsSpeakVersionFive) {
  ClaimedNames claimed;
  claimed.add(digest_of("decode-2"));
  of_acceptor.claimed = &claimed;
  claim = digest_of("decode-1");
  shake();
  EXPECT_THAT(dialler->error, HasSubstr("has not claimed the name"));
  EXPECT_FALSE(acceptor->handshake.admitted());

  for (Credentials* old : {&of_dialler, &of_acceptor}) {
    old->versions = {4, 4};
    shake();
    ASSERT_TRUE(dialler->handshake.admitted() && acceptor->handshake.admitted());
    EXPECT_FALSE(dialler->handshake.answerer().has_claim);
    old->versions = {};
  }

  claimed.add(claim);
  shake();
  ASSERT_TRUE(dialler->handshake.admitted() && acceptor->handshake.admitted());
  EXPECT_TRUE(dialler->handshake.answerer().has_claim);
}

TEST_F(InMemory, ADiallerWithoutTheKeyIsToldNoLaneAndIsNotTakenForDamage) {
  of_dialler.key = ClusterKey::generate();
  shake();
  for (const End* end : {dialler.get(), acceptor.get()}) {
    EXPECT_THAT(end->error, HasSubstr("cluster key"));
    EXPECT_FALSE(end->handshake.damaged());
  }
  const Bytes verdict = Bytes(acceptor->sent).last(sizeof(Handshake::Verdict));
  EXPECT_THAT(verdict.first(offsetof(Handshake::Verdict, checksum)), testing::Each(std::byte{0}));
}

TEST_F(InMemory, EveryFlippedBitIsFoundToBeDamageByTheEndThatReadsIt) {
  shake();
  const std::size_t sizes[] = {dialler->sent.size(), acceptor->sent.size()};
  for (const Role victim : {Role::dialler, Role::acceptor}) {
    for (std::size_t bit = 0; bit < 8 * sizes[victim == Role::dialler ? 0 : 1]; ++bit) {
      shake([&](Role sender, MutableBytes sent, std::size_t fresh) {
        if (sender == victim && bit / 8 >= fresh && bit / 8 < sent.size()) {
          sent[bit / 8] ^= std::byte{1} << (bit % 8);
        }
      });
      const End& reader = victim == Role::dialler ? *acceptor : *dialler;
      ASSERT_TRUE(reader.handshake.damaged()) << "bit " << bit << ": " << reader.error;
      ASSERT_FALSE(reader.handshake.admitted() || dialler->handshake.admitted()) << "bit " << bit;
    }
  }
}

TEST_F(InMemory, NobodyCanForceADowngrade) {
  shake([](Role, MutableBytes sent, std::size_t fresh) {
    if (fresh != 0) return;
    Handshake::Opening opening;
    std::memcpy(&opening, sent.data(), sizeof opening);
    opening.versions.highest = 5;
    opening = test::checksummed(opening);
    std::memcpy(sent.data(), &opening, sizeof opening);
  });
  ASSERT_EQ(dialler->handshake.version(), 5);
  ASSERT_EQ(acceptor->handshake.version(), 5);
  EXPECT_FALSE(dialler->handshake.admitted() || acceptor->handshake.admitted());
}

TEST_F(InMemory, NobodyCanChangeTheLanesThatTheDiallerLearns) {
  shake([](Role sender, MutableBytes sent, std::size_t fresh) {
    if (sender != Role::acceptor || sent.size() - fresh != sizeof(Handshake::Verdict)) return;
    Handshake::Verdict verdict;
    std::memcpy(&verdict, &sent[fresh], sizeof verdict);
    ++verdict.address.sockets[1].port;
    verdict = test::checksummed(verdict);
    std::memcpy(&sent[fresh], &verdict, sizeof verdict);
  });
  EXPECT_TRUE(acceptor->handshake.admitted());
  EXPECT_FALSE(dialler->handshake.admitted());
}

TEST_F(InMemory, EachEndLearnsTheOthersKeyAndNobodyCanPutAnotherInItsPlace) {
  shake();
  EXPECT_EQ(dialler->handshake.peer_key(), of_acceptor.pair->public_key());
  EXPECT_EQ(acceptor->handshake.peer_key(), of_dialler.pair->public_key());

  // With zeros, anybody would know what the two agree on.
  for (const PublicKey& other : {KeyPair().public_key(), PublicKey()}) {
    for (const Role victim : {Role::dialler, Role::acceptor}) {
      shake([&](Role sender, MutableBytes sent, std::size_t fresh) {
        if (sender != victim || fresh != sizeof(Handshake::Opening)) return;
        const auto share = test::checksummed(Handshake::Share{.key = other});
        std::memcpy(&sent[fresh], &share, sizeof share);
      });
      EXPECT_FALSE(dialler->handshake.admitted() || acceptor->handshake.admitted());
    }
  }
}

TEST_F(InMemory, EachDirectionOfEachConnectionHasItsOwnKeyForSeals) {
  std::set<SealKey> keys;
  for (int count = 0; count < 2; ++count) {
    shake();
    const Handshake::SealKeys ours = dialler->handshake.take_seal_keys().value();
    const Handshake::SealKeys theirs = acceptor->handshake.take_seal_keys().value();
    EXPECT_EQ(theirs.receiving, ours.sending);
    EXPECT_EQ(theirs.sending, ours.receiving);
    keys.insert({ours.sending, ours.receiving});
  }
  EXPECT_EQ(keys.size(), 4U);

  of_dialler.versions = {4, 5};
  shake();
  EXPECT_FALSE(dialler->handshake.take_seal_keys() || acceptor->handshake.take_seal_keys());
}

/// The acceptor's further lanes are on a card, and the last is bound to `last`, if that is given.
class ManyLanes : public InMemory {
 protected:
  void listen_on(unsigned count, std::string_view last = {}) {
    const SocketAddress card = kAcceptors.lanes[0].socket;
    acceptors_host = std::make_shared<ports::Host>(
        ports::Host{.interfaces = {{.name = "eth0", .addresses = {{card, 24}}, .card_id = 1}},
                    .ids = {.machine = 1, .boot = 2, .network = 3}});
    Identity& self = of_acceptor.identity = {kAcceptors};
    for (SocketAddress next = card; self.address.lanes.size() < count;) {
      ++next.port;
      self.address.lanes.push_back({next});
    }
    for (const LaneAddress& lane : self.address.lanes) self.listening.push_back(lane.socket);
    if (!last.empty()) self.listening.back() = must(SocketAddress::parse(last));
  }
  Answerer told() {
    shake();
    EXPECT_TRUE(dialler->handshake.admitted() && acceptor->handshake.admitted());
    EXPECT_EQ(dialler->read_bytes, acceptor->sent.size());
    return dialler->handshake.answerer();
  }
};

TEST_F(ManyLanes, EveryIdIsToldHoweverManyThereAre) {
  for (unsigned count = 4; count <= kMaxLanes; ++count) {
    SCOPED_TRACE(count);
    listen_on(count);
    const Answerer it = told();
    EXPECT_EQ(it.address, of_acceptor.identity.address);
    EXPECT_EQ(it.host, acceptors_host->ids);
    EXPECT_FALSE(it.on_wildcard);
    PortIds ids{};
    for (unsigned at = 0; at < count; ++at)
      ids[at] = acceptors_host->port_id(it.address.lanes[at].socket);
    ASSERT_NE(ids[count - 1], 0U);
    EXPECT_EQ(it.port_ids, ids);
  }
}

TEST_F(ManyLanes, SoAreAWildcardAndARelay) {
  listen_on(kMaxLanes, "0.0.0.0:9000");
  const Answerer it = told();
  EXPECT_TRUE(it.on_wildcard);
  EXPECT_EQ(it.port_ids.back(), 0U);
}

TEST_F(ManyLanes, WithAnOlderNodeThereIsNoAnnexAndTheWorseIsAssumed) {
  listen_on(kMaxLanes);
  for (Credentials* old : {&of_dialler, &of_acceptor}) {
    for (std::uint16_t highest = 6; highest < 8; ++highest) {
      old->versions = {4, highest};
      const Answerer it = told();
      EXPECT_EQ(it.host, ports::HostIds());
      EXPECT_TRUE(it.on_wildcard);
    }
    old->versions = {};
  }
}

TEST_F(ManyLanes, AnAnnexThatIsDamagedOrForgedAdmitsNobody) {
  listen_on(kMaxLanes);
  for (const bool forged : {false, true}) {
    for (std::size_t at = 0; at < offsetof(Handshake::Annex, checksum); ++at) {
      shake([&](Role sender, MutableBytes sent, std::size_t fresh) {
        if (sender != Role::acceptor || sent.size() - fresh != sizeof(Handshake::Answer)) return;
        const MutableBytes bytes = sent.last(sizeof(Handshake::Annex));
        bytes[at] ^= std::byte{1};
        Handshake::Annex annex;
        std::memcpy(&annex, bytes.data(), sizeof annex);
        if (forged) annex = test::checksummed(annex);
        std::memcpy(bytes.data(), &annex, sizeof annex);
      });
      ASSERT_FALSE(dialler->handshake.admitted() || dialler->handshake.may_send()) << at;
      ASSERT_EQ(dialler->handshake.damaged(), !forged) << at;
    }
  }
}

class OverSockets : public Handshakes {
 protected:
  void shake(Versions diallers, Versions acceptors) {
    of_dialler.versions = diallers;
    of_acceptor.versions = acceptors;
    const Socket listener = must(Socket::listen(must(SocketAddress::parse("127.0.0.1:0"))));
    dialler.emplace(Role::dialler, must(Socket::dial(std::nullopt, listener.local_address())),
                    of_dialler, faults_, Path{});
    tl::expected<Socket, int> accepted;
    await("the connection", [&] { return (accepted = listener.accept()).has_value(); });
    acceptor.emplace(Role::acceptor, std::move(*accepted), of_acceptor, faults_, Path{});
    await("both ends to finish", [&] {
      bool over = true;
      for (Link* link : {&*acceptor, &*dialler}) {
        link->service();
        over &= link->admitted() || link->failure();
      }
      return over;
    });
  }

  void expect_agreement(Versions one, Versions other, std::uint16_t version) {
    for (const bool swapped : {false, true}) {
      shake(swapped ? other : one, swapped ? one : other);
      EXPECT_TRUE(dialler->may_write() && acceptor->may_read());
      EXPECT_EQ(dialler->version(), version);
      EXPECT_EQ(acceptor->version(), version);
    }
  }

 private:
  FaultTable faults_;

 protected:
  std::optional<Link> dialler;
  std::optional<Link> acceptor;
};

TEST_F(OverSockets, OldAndNewNodesUseTheHighestVersionThatTheyShareWhicheverDials) {
  expect_agreement({}, {}, Versions().highest);
  expect_agreement({}, {4, 4}, 4);
  expect_agreement({}, {4, 5}, 5);
  expect_agreement({}, {4, 6}, 6);
  expect_agreement({}, {4, 7}, 7);
  expect_agreement({2, 2}, {2, 3}, 2);
  expect_agreement({2, 3}, {2, 3}, 3);
  expect_agreement({2, 3}, {3, 4}, 3);
  expect_agreement({2, 9}, {4, 5}, 5);
}

TEST_F(OverSockets, WithNoVersionInCommonBothEndsNameBothRanges) {
  shake({2, 3}, {4, 5});
  ASSERT_TRUE(dialler->failure() && acceptor->failure());
  EXPECT_THAT(std::string(dialler->failure()->message()),
              HasSubstr("versions 4 to 5, and this node versions 2 to 3"));
  EXPECT_THAT(std::string(acceptor->failure()->message()),
              HasSubstr("versions 2 to 3, and this node versions 4 to 5"));
  EXPECT_FALSE(dialler->damaged() || acceptor->damaged());
}

}  // namespace
}  // namespace stile::lanes
