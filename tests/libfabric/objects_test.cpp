// Opening, binding and closing; names, address vectors and memory regions.
#include <gtest/gtest.h>
#include <rdma/fi_collective.h>
#include <rdma/fi_tagged.h>

#include "libfabric/support/target.hpp"
#include "support/forked_child.hpp"
#include "support/mapping.hpp"
#include "support/peer_process.hpp"

namespace stile::test {
namespace {

TEST(Objects, WhatIsNotOfferedSaysSo) {
  const Port port;
  std::uint64_t word = 0;
  EXPECT_EQ(fi_send(port.ep(), &word, 8, nullptr, 0, nullptr), -FI_ENOSYS);
  EXPECT_EQ(fi_recv(port.ep(), &word, 8, nullptr, 0, nullptr), -FI_ENOSYS);
  EXPECT_EQ(fi_tinjectdata(port.ep(), &word, 8, 0, 0, 0), -FI_ENOSYS);
  EXPECT_EQ(fi_barrier(port.ep(), 0, nullptr), -FI_ENOSYS);
  EXPECT_EQ(fi_writedata(port.ep(), &word, 8, nullptr, 0, 0, 0, 0, nullptr), -FI_ENOSYS);
  EXPECT_EQ(fi_inject_writedata(port.ep(), &word, 8, 0, 0, 0, 0), -FI_ENOSYS);
  EXPECT_EQ(fi_cancel(&port.ep()->fid, nullptr), -FI_ENOSYS);
  EXPECT_EQ(fi_connect(port.ep(), nullptr, nullptr, 0), -FI_ENOSYS);
  EXPECT_EQ(fi_scalable_ep(port.domain.get(), port.info.get(), nullptr, nullptr), -FI_ENOSYS);
  EXPECT_EQ(fi_passive_ep(port.fabric.get(), port.info.get(), nullptr, nullptr), -FI_ENOSYS);
  EXPECT_EQ(fi_eq_open(port.fabric.get(), nullptr, nullptr, nullptr), -FI_ENOSYS);
  fi_cq_attr with_descriptor{.wait_obj = FI_WAIT_FD};
  EXPECT_EQ(fi_cq_open(port.domain.get(), &with_descriptor, nullptr, nullptr), -FI_ENOSYS);
  EXPECT_EQ(fi_ep_bind(port.open_endpoint().get(), &port.writes->fid, FI_REMOTE_WRITE),
            -FI_EOPNOTSUPP);
}

TEST(Objects, WhatIsInUseCannotBeClosed) {
  const Port port;
  for (const fid_t object : {&port.fabric->fid, &port.domain->fid, &port.addresses->fid,
                             &port.queue->fid, &port.writes->fid}) {
    EXPECT_EQ(fi_close(object), -FI_EBUSY);
  }
}

TEST(Objects, AnEndpointWorksOnlyOnceItIsBoundAndEnabled) {
  const Link link;
  const Port other;
  const Owned<fid_ep> ep = link.port.open_endpoint();
  const auto write = [&] {
    return fi_write(ep.get(), link.few.data(), 8, nullptr, link.peer, 0, link.target.key, nullptr);
  };
  EXPECT_EQ(write(), -FI_EOPBADSTATE);
  EXPECT_EQ(fi_enable(ep.get()), -FI_ENOAV);
  EXPECT_EQ(fi_ep_bind(ep.get(), &other.addresses->fid, 0), -FI_EDOMAIN);
  ok(fi_ep_bind(ep.get(), &link.port.addresses->fid, 0));
  EXPECT_EQ(fi_enable(ep.get()), -FI_ENOCQ);
  ok(fi_ep_bind(ep.get(), &link.port.queue->fid, FI_TRANSMIT));
  ok(fi_enable(ep.get()));
  EXPECT_EQ(fi_ep_bind(ep.get(), &link.port.writes->fid, FI_WRITE), -FI_EOPBADSTATE);
  EXPECT_EQ(link.port.outcome(write()), 0);
}

TEST(Objects, ClosingAnEndpointDropsItsOutstandingOperationsInSilence) {
  Link link;
  link.target.process().stop();
  ok(link.write(link.data, 0));
  link.port.endpoint.reset();
  EXPECT_TRUE(link.port.queue_is_empty());
  EXPECT_EQ(fi_cntr_readerr(link.port.writes.get()), 0U);
}

TEST(Names, AShortBufferIsToldHowMuchIsNeeded) {
  const Port port;
  std::size_t room = 0;
  EXPECT_EQ(fi_getname(&port.ep()->fid, nullptr, &room), -FI_ETOOSMALL);
  EXPECT_EQ(room, sizeof(Name));
}

TEST(Names, ThreeIpv6LanesAndAnIpv4FallbackSurviveATripThroughAName) {
  const std::string address = "[fd00::1]:7000,[fd00:1::1]:65535,[::1]:1,+127.0.0.9:256";
  const Port port;
  fi_addr_t index = 0;
  ASSERT_EQ(fi_av_insertsvc(port.addresses.get(), address.c_str(), nullptr, &index, 0, nullptr), 1);
  Name name{};
  std::size_t room = name.size();
  ok(fi_av_lookup(port.addresses.get(), index, name.data(), &room));
  std::array<char, 100> text{};
  room = text.size();
  EXPECT_EQ(fi_av_straddr(port.addresses.get(), name.data(), text.data(), &room), address);
  room = 4;
  EXPECT_STREQ(fi_av_straddr(port.addresses.get(), name.data(), text.data(), &room), "[fd");
  EXPECT_EQ(room, address.size() + 1);
}

TEST(Names, OneKeepsItsWholeIncarnationAndAFallbackThoughLanesMustGo) {
  const Port port;
  fi_addr_t index = 0;
  ASSERT_EQ(
      fi_av_insertsvc(port.addresses.get(), "[::1]:1,[::1]:2,[::1]:3,+[::1]:4@7edcba9876543210",
                      nullptr, &index, 0, nullptr),
      1);
  Name name{};
  std::size_t room = name.size();
  ok(fi_av_lookup(port.addresses.get(), index, name.data(), &room));
  std::array<char, 100> text{};
  room = text.size();
  EXPECT_STREQ(fi_av_straddr(port.addresses.get(), name.data(), text.data(), &room),
               "[::1]:1,+[::1]:4@7edcba9876543210");
}

TEST(Names, TheLanesThatDoNotFitAreLearnt) {
  Link link;
  ok(fi_av_remove(link.port.addresses.get(), &link.peer, 1, 0));
  link.target.restart(private_lanes(10));
  const std::size_t named = link.target.address().lanes.size();
  ASSERT_EQ(named, 8U);
  link.peer = link.port.insert(link.target.name);
  ASSERT_EQ(link.port.outcome(link.add_one(0, 0)), 0);
  for (unsigned lane = 0; lane < named; ++lane) must(link.target.control().inject({.lane = lane}));
  EXPECT_EQ(link.port.outcome(link.add_one(0, 0)), 0);
  EXPECT_EQ(link.target.word(0), 2U);
}

TEST(Names, TheyAreLearntFromAPrintedNameToo) {
  Link link;
  ok(fi_av_remove(link.port.addresses.get(), &link.peer, 1, 0));
  link.target.restart(private_lanes(10));
  fid_av* const vector = link.port.addresses.get();
  std::array<char, 400> text{};
  std::size_t room = text.size();
  fi_av_straddr(vector, link.target.name.data(), text.data(), &room);
  ASSERT_EQ(fi_av_insertsvc(vector, text.data(), nullptr, &link.peer, 0, nullptr), 1);
  ASSERT_EQ(link.port.outcome(link.add_one(0, 0)), 0);
  for (unsigned lane = 0; lane < 8; ++lane) must(link.target.control().inject({.lane = lane}));
  EXPECT_EQ(link.port.outcome(link.add_one(0, 0)), 0);
}

TEST(AddressVectors, BadNamesAreLeftOutAndTheRestCountUp) {
  const Port port;
  std::array<Name, 5> names = {port.name(), Name{}, Name{}, Name{}, port.name()};
  names[2].fill(0xff);
  names[3].fill(2);  // Lanes, the last of which runs off the end.
  std::array<fi_addr_t, 5> indices{};
  std::array<int, 5> errors{};
  EXPECT_EQ(fi_av_insert(port.addresses.get(), names.data(), names.size(), indices.data(),
                         FI_SYNC_ERR, errors.data()),
            2);
  constexpr fi_addr_t kNone = FI_ADDR_NOTAVAIL;
  EXPECT_EQ(indices, (std::array<fi_addr_t, 5>{0, kNone, kNone, kNone, 1}));
  EXPECT_EQ(errors, (std::array{0, FI_EINVAL, FI_EINVAL, FI_EINVAL, 0}));
}

TEST(AddressVectors, ARemovedIndexCancelsItsOperationsAndThenLeadsToItsNewPeer) {
  Link link;
  const Target second;
  link.target.process().stop();
  ok(link.write(link.few, 0));
  ok(fi_av_remove(link.port.addresses.get(), &link.peer, 1, 0));
  EXPECT_EQ(link.port.next().error, FI_ECANCELED);
  EXPECT_EQ(link.write(link.few, 0), -FI_EINVAL);

  ASSERT_EQ(link.port.insert(second.name), link.peer);
  EXPECT_EQ(link.port.outcome(fi_write(link.port.ep(), link.few.data(), 8, nullptr, link.peer, 0,
                                       second.key, nullptr)),
            0);
  EXPECT_TRUE(same(second.bytes(0, 8), link.few));
}

TEST(MemoryRegions, WithVirtualAddressesAPeerUsesTheTargetsPointersAndNoOthers) {
  for (const int mr_mode : {FI_MR_PROV_KEY | FI_MR_VIRT_ADDR, int{FI_MR_BASIC}}) {
    const Link link({.mr_mode = mr_mode});
    const std::uint64_t base = link.target.virtual_address;
    for (const std::uint64_t outside : {std::uint64_t{0}, base - 1, base + Target::kBytes - 7}) {
      EXPECT_EQ(link.port.outcome(link.write(link.few, outside)), FI_EACCES);
      ok(fi_enable(link.port.ep()));
    }
    EXPECT_TRUE(untouched(link.target.memory));
    EXPECT_EQ(link.port.outcome(link.write(link.data, base + 100)), 0);
    EXPECT_TRUE(same(link.target.bytes(100, link.data.size()), link.data));
    EXPECT_EQ(link.port.outcome(link.add_one(base + 8, 0)), 0);
    EXPECT_EQ(link.target.word(8), 1U);
  }
}

TEST(MemoryRegions, EveryFormOfRegistrationGivesAKeyThatWorksUntilItIsClosed) {
  std::uint64_t word = 0;
  const Port port;
  const fi_addr_t self = port.insert(port.name());
  const iovec segment{&word, sizeof word};
  const fi_mr_attr attr{.mr_iov = &segment, .iov_count = 1, .access = FI_REMOTE_WRITE};
  std::array<fid_mr*, 3> regions{};
  ok(fi_mr_reg(port.domain.get(), &word, 8, FI_REMOTE_WRITE, 0, 0, 0, &regions[0], nullptr));
  ok(fi_mr_regv(port.domain.get(), &segment, 1, FI_REMOTE_WRITE, 0, 0, 0, &regions[1], nullptr));
  ok(fi_mr_regattr(port.domain.get(), &attr, 0, &regions[2]));

  for (fid_mr* region : regions) {
    const std::uint64_t key = fi_mr_key(region);
    EXPECT_EQ(port.outcome(fi_write(port.ep(), &key, 8, nullptr, self, 0, key, nullptr)), 0);
    ok(fi_close(&region->fid));
    EXPECT_EQ(word, key);
    EXPECT_EQ(port.outcome(fi_write(port.ep(), &self, 8, nullptr, self, 0, key, nullptr)),
              FI_EKEYREJECTED);
    ok(fi_enable(port.ep()));
  }
}

TEST(MemoryRegions, ConstantsThatAreRegisteredWithEveryRightCanOnlyBeRead) {
  const Mapping constants(1, PROT_READ);
  const Port port;
  const fi_addr_t self = port.insert(port.name());
  const Owned<fid_mr> region = port.expose(constants.all(), FI_REMOTE_READ | FI_REMOTE_WRITE);
  const std::uint64_t key = fi_mr_key(region.get());
  std::uint64_t word = 1;
  EXPECT_EQ(port.outcome(fi_read(port.ep(), &word, 8, nullptr, self, 0, key, nullptr)), 0);
  EXPECT_EQ(word, 0U);
  EXPECT_EQ(port.outcome(fi_write(port.ep(), &word, 8, nullptr, self, 0, key, nullptr)), FI_EACCES);
  EXPECT_ANY_THROW((void)port.expose(constants.all(), FI_REMOTE_WRITE));
}

TEST(Objects, AForkedChildThatClosesThemLeavesItsParentUnharmed) {
  std::uint64_t word = 0;
  std::optional<Port> port(std::in_place);
  const fi_addr_t self = port->insert(port->name());
  Owned<fid_mr> region = port->expose(std::as_writable_bytes(std::span(&word, 1)), FI_REMOTE_WRITE);
  const std::uint64_t key = fi_mr_key(region.get());
  const auto write = [&] {
    return port->outcome(fi_write(port->ep(), &key, 8, nullptr, self, 0, key, nullptr));
  };
  ASSERT_EQ(write(), 0);
  ASSERT_TRUE(ForkedChild::at_rest([&] {
                region.reset();
                port.reset();
              }).succeeds());
  EXPECT_EQ(write(), 0);
}

TEST(MemoryRegions, ARawKeyMapsBackToTheKey) {
  std::array<std::byte, 8> memory{};
  const Port port({.mr_mode = FI_MR_BASIC});
  const Owned<fid_mr> region = port.expose(memory, FI_REMOTE_READ);
  std::uint64_t base = 0;
  std::array<std::uint8_t, 16> raw{};
  std::size_t room = raw.size();
  ok(fi_mr_raw_attr(region.get(), &base, raw.data(), &room, 0));
  EXPECT_EQ(base, reinterpret_cast<std::uintptr_t>(memory.data()));
  std::uint64_t key = 0;
  ok(fi_mr_map_raw(port.domain.get(), base, raw.data(), room, &key, 0));
  EXPECT_EQ(key, fi_mr_key(region.get()));
  ok(fi_mr_unmap_key(port.domain.get(), key));
}

TEST(MemoryRegions, TheTargetEnforcesTheAccessThatWasRegistered) {
  Link link;
  std::uint64_t word = 0;
  const auto attempt = [&](ssize_t posted) {
    const int error = link.port.outcome(posted);
    ok(fi_enable(link.port.ep()));
    return error;
  };
  const auto read = [&] {
    return fi_read(link.port.ep(), &word, 8, nullptr, link.peer, 0, link.target.key, nullptr);
  };
  link.target.key = link.target.read_only_key;
  EXPECT_EQ(attempt(link.write(link.few, 0)), FI_EACCES);
  EXPECT_EQ(attempt(link.add_one(0, 0)), FI_EACCES);
  EXPECT_EQ(attempt(read()), 0);
  EXPECT_TRUE(untouched(link.target.memory));

  link.target.key = link.target.write_only_key;
  EXPECT_EQ(attempt(link.write(link.few, 0)), 0);
  EXPECT_EQ(attempt(link.add_one(0, 0)), 0);
  EXPECT_EQ(attempt(read()), FI_EACCES);
}

TEST(MemoryRegions, OneThatIsOnlyForWritingCannotBeReadByFetching) {
  const Link link;
  const std::uint64_t key = link.target.write_only_key;
  const std::uint64_t one = 1;
  std::uint64_t result = 0;
  link.target.word(0) = 42;
  for (const fi_op op : {FI_ATOMIC_READ, FI_SUM, FI_CSWAP}) {
    const ssize_t posted =
        op == FI_CSWAP ? fi_compare_atomic(link.port.ep(), &one, 1, nullptr, &one, nullptr, &result,
                                           nullptr, link.peer, 0, key, FI_UINT64, op, nullptr)
                       : fi_fetch_atomic(link.port.ep(), &one, 1, nullptr, &result, nullptr,
                                         link.peer, 0, key, FI_UINT64, op, nullptr);
    EXPECT_EQ(link.port.outcome(posted), FI_EACCES);
    ok(fi_enable(link.port.ep()));
  }
  EXPECT_EQ(result, 0U);
  EXPECT_EQ(link.target.word(0), 42U);
}

}  // namespace
}  // namespace stile::test
