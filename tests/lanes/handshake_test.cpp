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
    const SocketAddress socket = known.lanes[lane].socket;
    Handshake::Setting setting{.sought = {socket, known, {}, claim}, .local = socket, .lane = lane};
    setting.sought.address.incarnation = sought;
    dialler.reset(new End{{Role::dialler, of_dialler, setting}});
    acceptor.reset(new End{{Role::acceptor, of_acceptor, setting}});
    if (dialler_offers_proof) dialler->handshake.offer_early_proof();
    if (acceptor_offers_proof) acceptor->handshake.offer_early_proof(kPreview);
    collect(Role::acceptor, *acceptor, meddle);
    for (int round = 0; round < 2; ++round) {
      carry(Role::dialler, *dialler, *acceptor, meddle);
      carry(Role::acceptor, *acceptor, *dialler, meddle);
    }
  }

  Address known = kAcceptors;  ///< To the dialler.
  unsigned lane = 2;
  NameDigest claim{};
  std::uint64_t sought = 0;
  static constexpr Preview kPreview = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};
  bool dialler_offers_proof = false;
  bool acceptor_offers_proof = false;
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

TEST_F(InMemory, OnlyANodeThatHasClaimedTheNameSoughtAdmits) {
  ClaimedNames claimed;
  claimed.add(digest_of("decode-2"));
  of_acceptor.claimed = &claimed;
  claim = digest_of("decode-1");
  shake();
  EXPECT_THAT(dialler->error, HasSubstr("has not claimed the name"));
  EXPECT_FALSE(acceptor->handshake.admitted());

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

class WithOrWithoutAProof : public InMemory, public testing::WithParamInterface<bool> {
 protected:
  WithOrWithoutAProof() { dialler_offers_proof = acceptor_offers_proof = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(Handshakes, WithOrWithoutAProof, testing::Bool());

TEST_P(WithOrWithoutAProof, EveryFlippedBitIsFoundToBeDamageByTheEndThatReadsIt) {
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
  of_dialler.versions = of_acceptor.versions = {9, 10};
  shake([](Role, MutableBytes sent, std::size_t fresh) {
    if (fresh != 0) return;
    Handshake::Opening opening;
    std::memcpy(&opening, sent.data(), sizeof opening);
    opening.versions.highest = 9;
    opening = test::checksummed(opening);
    std::memcpy(sent.data(), &opening, sizeof opening);
  });
  ASSERT_EQ(dialler->handshake.version(), 9);
  ASSERT_EQ(acceptor->handshake.version(), 9);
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
  std::set<RecordKey> keys;
  for (int count = 0; count < 2; ++count) {
    shake();
    const Handshake::RecordKeys ours = dialler->handshake.take_record_keys().value();
    const Handshake::RecordKeys theirs = acceptor->handshake.take_record_keys().value();
    EXPECT_EQ(theirs.receiving, ours.sending);
    EXPECT_EQ(theirs.sending, ours.receiving);
    keys.insert({ours.sending, ours.receiving});
  }
  EXPECT_EQ(keys.size(), 4U);
}

TEST_F(InMemory, TheAcceptorLearnsTheDiallersWholeAddressAndItsIncarnation) {
  of_dialler.identity = {must(Address::parse("10.0.0.2:7000,+10.0.2.2:7002"))};
  shake();
  const Address told = acceptor->handshake.dialler_address();
  EXPECT_EQ(told, of_dialler.identity.address);
  EXPECT_EQ(told.incarnation, fingerprint(of_dialler.pair->public_key()));
}

TEST_F(InMemory, OnlyTheProcessThatIsSoughtIsSentAnythingAheadOfItsVerdict) {
  const std::uint64_t acceptors = fingerprint(of_acceptor.pair->public_key());
  for (const std::uint64_t wanted : {acceptors, acceptors + 2}) {
    sought = wanted;
    std::optional<bool> may_send;
    shake([&](Role sender, MutableBytes, std::size_t fresh) {
      if (sender == Role::dialler && fresh != 0) may_send = dialler->handshake.may_send();
    });
    EXPECT_EQ(may_send, wanted == acceptors);
    EXPECT_EQ(dialler->handshake.answerer().address.incarnation, acceptors);
  }
}

constexpr std::uint64_t kLaterFeatures = kBaseFeatures | kMovers | 1U << 15U;
constexpr Offer kOfALaterRelease{
    .features = kLaterFeatures, .ciphers = 0b1111, .link_kinds = 0b101};

TEST_F(InMemory, BothEndsTakeTheBestTermsThatTheyShare) {
  of_dialler.offer = kOfALaterRelease;
  const Terms later{.features = kLaterFeatures, .cipher = Cipher{3}, .link_kind = LinkKind{2}};
  for (const auto& [offer, terms] :
       {std::pair(Offer(), Terms{.features = kBaseFeatures, .cipher = Cipher::aes_gcm}),
        {kOfALaterRelease, later}}) {
    of_acceptor.offer = offer;
    shake();
    for (const End* end : {dialler.get(), acceptor.get()}) {
      EXPECT_TRUE(end->handshake.admitted());
      EXPECT_EQ(end->handshake.terms(), terms);
    }
  }
}

TEST_F(InMemory, WhatOneEndInsistsOnAndTheOtherLacksIsNamedAtBoth) {
  const std::pair<Offer, const char*> demands[] = {
      {{.features = kLaterFeatures, .required_features = kLaterFeatures}, "features"},
      {{.ciphers = 8}, "ciphers"},
      {{.link_kinds = 2}, "kinds of link"}};
  for (Credentials* later : {&of_dialler, &of_acceptor}) {
    for (const auto& [offer, what] : demands) {
      later->offer = offer;
      shake();
      for (const End* end : {dialler.get(), acceptor.get()}) {
        EXPECT_FALSE(end->handshake.admitted() || end->handshake.may_send());
        EXPECT_THAT(end->error, HasSubstr(what));
      }
    }
    later->offer = {};
  }
}

// Both as they are on the wire.
constexpr Offer kOfRelease03{.features = 0x1, .required_features = 0};
constexpr Offer kLeastOfRelease04{.features = 0x3d, .required_features = 0};

TEST_F(InMemory, ANodeOf04IsAdmittedAtEitherEnd) {
  for (Credentials* older : {&of_dialler, &of_acceptor}) {
    older->offer = kLeastOfRelease04;
    shake();
    EXPECT_TRUE(dialler->handshake.admitted() && acceptor->handshake.admitted());
    older->offer = {};
  }
}

TEST_F(InMemory, ANodeOf03IsRefusedAtEitherEndAndTheNewerNamesTheStep) {
  for (Credentials* older : {&of_dialler, &of_acceptor}) {
    older->offer = kOfRelease03;
    shake();
    for (const End* end : {dialler.get(), acceptor.get()}) {
      EXPECT_FALSE(end->handshake.admitted() || end->handshake.may_send());
      EXPECT_THAT(end->error, HasSubstr("upgrade"));
    }
    EXPECT_THAT((older == &of_dialler ? acceptor : dialler)->error, HasSubstr("through 0.4"));
    older->offer = {};
  }
}

TEST_F(InMemory, ANodeOf03IsSomeoneElseOnlyIfAnotherProcessWasSought) {
  of_acceptor.offer = kOfRelease03;
  const std::uint64_t acceptors = fingerprint(of_acceptor.pair->public_key());
  for (const std::uint64_t wanted : {std::uint64_t{0}, acceptors, acceptors ^ 2U}) {
    sought = wanted;
    shake();
    EXPECT_EQ(dialler->handshake.met_someone_else(), wanted == (acceptors ^ 2U));
    EXPECT_NE(dialler->handshake.met_outdated(), dialler->handshake.met_someone_else());
  }
}

TEST_F(InMemory, NobodyCanTalkTheTermsDown) {
  of_dialler.offer = of_acceptor.offer = kOfALaterRelease;
  for (const auto spared : {std::optional<Role>(), {Role::dialler}, {Role::acceptor}}) {
    shake([&](Role sender, MutableBytes sent, std::size_t fresh) {
      if (sender == spared || fresh != sizeof(Handshake::Opening)) return;
      Handshake::Share share;
      std::memcpy(&share, &sent[fresh], sizeof share);
      share = test::checksummed(Handshake::Share{.key = share.key});
      std::memcpy(&sent[fresh], &share, sizeof share);
    });
    EXPECT_FALSE(dialler->handshake.admitted() || acceptor->handshake.admitted());
  }
}

class AnEarlyProof : public InMemory {
 protected:
  AnEarlyProof() { dialler_offers_proof = acceptor_offers_proof = true; }

  /// What the dialler has been shown by the time that it responds, if it does.
  std::optional<Preview> preview(const std::function<void(Handshake::Challenge&)>& change = {}) {
    std::optional<Preview> shown;
    shake([&](Role sender, MutableBytes sent, std::size_t fresh) {
      if (sender == Role::dialler && fresh != 0) shown = dialler->handshake.preview();
      if (sender != Role::acceptor || sent.size() != sizeof heard) return;
      std::memcpy(&heard, sent.data(), sizeof heard);
      if (!change) return;
      change(heard);
      heard.share = test::checksummed(heard.share);
      heard.proof = test::checksummed(heard.proof);
      std::memcpy(sent.data(), &heard, sizeof heard);
    });
    return shown;
  }

  Handshake::Challenge heard;
};

TEST_F(AnEarlyProof, ShowsThePreviewAfterOneRoundTripAndToNobodyElse) {
  EXPECT_EQ(preview(), kPreview);
  EXPECT_NE(heard.proof.preview, kPreview);
  EXPECT_TRUE(dialler->handshake.admitted() && acceptor->handshake.admitted());
}

TEST_F(AnEarlyProof, IsLeftOutIfEitherEndLacksIt) {
  for (bool* offers : {&dialler_offers_proof, &acceptor_offers_proof}) {
    *offers = false;
    EXPECT_EQ(preview(), std::nullopt);
    EXPECT_TRUE(dialler->handshake.admitted() && acceptor->handshake.admitted());
    *offers = true;
  }
}

TEST_F(AnEarlyProof, CannotBeChangedOrReplayedOrClaimedForAnotherKey) {
  ASSERT_EQ(preview(), kPreview);
  const Handshake::Proof earlier = heard.proof;
  const std::function<void(Handshake::Challenge&)> changes[] = {
      [](auto& challenge) { challenge.proof.preview[8] ^= 1U; },
      [&](auto& challenge) { challenge.proof = earlier; },
      [](auto& challenge) { challenge.share.key = KeyPair().public_key(); },
      [](auto& challenge) { challenge.share.offer.ciphers |= 1U << 9U; }};
  for (const auto& change : changes) {
    EXPECT_EQ(preview(change), std::nullopt);
    EXPECT_THAT(dialler->error, HasSubstr("cluster key"));
    EXPECT_FALSE(dialler->handshake.may_send() || acceptor->handshake.admitted());
  }
}

TEST_F(AnEarlyProof, CannotBeStruckFromTheOffer) {
  shake([](Role sender, MutableBytes sent, std::size_t fresh) {
    if (sender != Role::dialler || fresh != 0) return;
    Handshake::Share share;
    std::memcpy(&share, &sent[sizeof(Handshake::Opening)], sizeof share);
    share.offer.features &= ~kEarlyProof;
    share = test::checksummed(share);
    std::memcpy(&sent[sizeof(Handshake::Opening)], &share, sizeof share);
  });
  EXPECT_FALSE(dialler->handshake.admitted() || acceptor->handshake.admitted());
}

TEST_F(AnEarlyProof, IsAllZerosForAStranger) {
  of_dialler.key = ClusterKey::generate();
  EXPECT_EQ(preview(), std::nullopt);
  EXPECT_THAT(heard.proof.preview, testing::Each(0));
  EXPECT_THAT(heard.proof.mac, testing::Each(0));
  for (const End* end : {dialler.get(), acceptor.get()})
    EXPECT_THAT(end->error, HasSubstr("cluster key"));
}

class Ciphers : public InMemory {
 protected:
  Cipher agreed() {
    shake();
    EXPECT_TRUE(dialler->handshake.admitted() && acceptor->handshake.admitted());
    EXPECT_EQ(dialler->handshake.terms(), acceptor->handshake.terms());
    return dialler->handshake.terms().cipher;
  }
};

TEST_F(Ciphers, AFabricLaneIsSignedUnlessEitherEndWantsItEncrypted) {
  lane = 0;
  EXPECT_EQ(agreed(), Cipher::aes_gmac);
  for (Credentials* end : {&of_dialler, &of_acceptor}) {
    end->encrypt = true;
    EXPECT_EQ(agreed(), Cipher::aes_gcm);
    end->encrypt = false;
  }
}

TEST_F(Ciphers, UmacSignsIfGmacIsSlowAtEitherEnd) {
  lane = 0;
  for (Credentials* end : {&of_dialler, &of_acceptor}) {
    end->offer.ciphers &= ~bit_of(Cipher::aes_gmac);
    EXPECT_EQ(agreed(), Cipher::umac);
    end->offer = {};
  }
}

TEST_F(Ciphers, ALaneBeyondLoopbackIsEncryptedIfEitherEndTakesItForAFallback) {
  EXPECT_EQ(agreed(), Cipher::aes_gcm);
  for (Address* view : {&known, &of_acceptor.identity.address}) {
    view->lanes[lane].fallback = false;
    EXPECT_EQ(agreed(), Cipher::aes_gcm);
    view->lanes[lane].fallback = true;
  }
}

TEST_F(Ciphers, AFallbackOnLoopbackIsOnlySigned) {
  known = of_acceptor.identity.address =
      must(Address::parse("127.0.0.1:1,127.0.0.2:1,+127.0.0.3:1"));
  EXPECT_EQ(agreed(), Cipher::aes_gmac);
}

TEST_F(Ciphers, AnEndThatWantsEncryptionCannotBeTalkedOutOfIt) {
  lane = 0;
  for (const Role wary : {Role::dialler, Role::acceptor}) {
    of_dialler.encrypt = wary == Role::dialler;
    of_acceptor.encrypt = wary == Role::acceptor;
    for (const std::uint32_t forged : {bit_of(Cipher::aes_gmac), Offer().ciphers}) {
      shake([&](Role, MutableBytes sent, std::size_t fresh) {
        if (fresh != sizeof(Handshake::Opening)) return;
        Handshake::Share share;
        std::memcpy(&share, &sent[fresh], sizeof share);
        share.offer.ciphers = forged;
        share = test::checksummed(share);
        std::memcpy(&sent[fresh], &share, sizeof share);
      });
      EXPECT_FALSE(dialler->handshake.admitted() || acceptor->handshake.admitted());
      Handshake& end = (wary == Role::dialler ? dialler : acceptor)->handshake;
      EXPECT_TRUE(!end.take_record_keys() || end.terms().cipher == Cipher::aes_gcm);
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

  void expect_agreement(Versions one, Versions other) {
    for (const bool swapped : {false, true}) {
      shake(swapped ? other : one, swapped ? one : other);
      EXPECT_TRUE(dialler->may_write() && acceptor->may_read());
    }
  }

 private:
  FaultTable faults_;

 protected:
  std::optional<Link> dialler;
  std::optional<Link> acceptor;
};

TEST_F(OverSockets, NodesThatShareAVersionAdmitEachOtherWhicheverDials) {
  expect_agreement({}, {});
  expect_agreement({}, {9, 10});
}

TEST_F(OverSockets, WithNoVersionInCommonBothEndsNameBothRanges) {
  shake({4, 8}, {});
  ASSERT_TRUE(dialler->failure() && acceptor->failure());
  EXPECT_THAT(std::string(dialler->failure()->message()),
              HasSubstr("version 9, and this node versions 4 to 8"));
  EXPECT_THAT(std::string(acceptor->failure()->message()),
              HasSubstr("versions 4 to 8, and this node version 9"));
  EXPECT_FALSE(dialler->damaged() || acceptor->damaged());
}

}  // namespace
}  // namespace stile::lanes
