// Cards that fail, go, cannot be found, or behave as some real ones do and Soft-RoCE does not.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <future>

#include "change.hpp"
#include "lanes/rdma/port.hpp"
#include "lanes/rdma/stream.hpp"
#include "support/checks.hpp"

namespace stile::lanes::rdma {
namespace {

using test::await;
using test::Change;
using test::must;
using testing::HasSubstr;
using Stage = Carrier::Stage;

constexpr auto kHere = "198.18.2.1:0";
constexpr auto kThere = "198.18.2.2:0";
constexpr std::array<std::byte, 1> kByte{};

struct End {
  End(Port& port, const char* address, const std::optional<LinkParameters>& peer = {})
      : carrier(port.open(must(SocketAddress::parse(address)), peer, [this] { ++wakes; })) {}

  [[nodiscard]] Stage settled() const {
    await("its setup", [&] { return carrier->stage() != Stage::busy; });
    return carrier->stage();
  }
  [[nodiscard]] LinkParameters parameters() const {
    EXPECT_LE(settled(), Stage::joined);
    return carrier->parameters();
  }

  std::atomic<unsigned> wakes{0};
  std::unique_ptr<Carrier> carrier;
};

class RdmaCard : public testing::Test {
 protected:
  RdmaCard() {
    here.carrier->join(there.parameters());
    EXPECT_EQ(here.settled(), Stage::joined);
  }

  const std::shared_ptr<Port> ours = must(Port::start("auto", {64}));
  const std::shared_ptr<Port> theirs = must(Port::start("auto", {64}));
  End here{*ours, kHere};
  End there{*theirs, kThere, here.parameters()};
};

TEST_F(RdmaCard, ASendThatFailsWakesItsUserAndIsNoUnreadByte) {
  there.carrier.reset();
  await("the other end to go", [&] { return theirs->snapshot().connections == 0; });
  const unsigned before = here.wakes;
  ASSERT_EQ(here.carrier->write(std::array{Bytes(kByte)}, 1).bytes, 1U);
  await("the send to fail", [&] {
    EXPECT_EQ(here.carrier->unread_bytes(), 0U);
    return here.carrier->has_failed();
  });
  EXPECT_GT(here.wakes, before);
  EXPECT_THAT(here.carrier->failure(), HasSubstr("the peer's card does not answer"));
}

TEST_F(RdmaCard, APeerThatCannotBeFoundHoldsUpNoOthersSetup) {
  LinkParameters nowhere = there.parameters();
  nowhere[15] = 99;  // The last byte of its GID. Each search for it takes a second.
  std::list<End> lost;
  for (int count = 0; count < 30; ++count) lost.emplace_back(*ours, kHere, nowhere);
  const End far(*theirs, kThere);
  EXPECT_EQ(End(*ours, kHere, far.parameters()).settled(), Stage::joined);
  EXPECT_EQ(lost.back().carrier->stage(), Stage::busy);
  EXPECT_EQ(lost.front().settled(), Stage::failed);
}

TEST_F(RdmaCard, ThatIsBeingRemovedFailsItsConnectionsIsLetGoAndIsUsedOnceItIsBack) {
  const unsigned before = here.wakes;
  auto removal = std::async(std::launch::async, [] {
    const Change removed("rdma link delete rxe_a2",
                         "rdma link add rxe_a2 type rxe netdev a2 && chmod a+rw /dev/infiniband/*");
  });
  const auto deadline = std::chrono::steady_clock::now() + test::kPatience;
  while (!(here.carrier->has_failed() && here.wakes > before) &&
         std::chrono::steady_clock::now() < deadline)
    removal.wait_for(std::chrono::milliseconds(10));
  EXPECT_GT(here.wakes, before);
  EXPECT_THAT(here.carrier->failure(), HasSubstr("has been removed"));
  here.carrier.reset();
  removal.get();
  await("the device to be used again", [&] { return End(*ours, kHere).settled() == Stage::open; });
}

struct Counter final : CompletionListener {
  void handle_completion() noexcept override { ++calls; }
  std::atomic<unsigned> calls{0};
};

std::shared_ptr<Device> open_device(const char* address) {
  must(load_verbs());
  return must(Device::open({}, must(SocketAddress::parse(address))));
}

/// Two queue pairs, each connected to the other.
struct Pairs {
  explicit Pairs(const std::shared_ptr<Device>& device)
      : here(make(device, kHere, told)), there(make(open_device(kThere), kThere, ignored)) {
    must(here->connect(there->parameters()));
    must(there->connect(here->parameters()));
  }

  static std::unique_ptr<QueuePair> make(const std::shared_ptr<Device>& device, const char* address,
                                         Counter& listener) {
    const Attachment at = device->find({}, must(SocketAddress::parse(address))).value();
    return must(QueuePair::make(device, at, listener));
  }

  void expect_to_be_told_of_a_message() {
    ASSERT_EQ(here->request_notice(/*any=*/false), 0);
    ASSERT_EQ(there->post_send(0, 0, 0), 0);
    await("word of it", [&] { return told.calls > 0; });
  }

  Counter told;
  Counter ignored;
  std::unique_ptr<QueuePair> here;
  std::unique_ptr<QueuePair> there;
};

TEST(RdmaDriver, ThatCannotTellOfSolicitedCompletionsAloneTellsOfAll) {
  const auto device = open_device(kHere);
  ibv_context_ops& calls = device->domain()->context->ops;
  static const auto real = calls.req_notify_cq;
  calls.req_notify_cq = [](ibv_cq* queue, int solicited_only) {
    return solicited_only != 0 ? -EOPNOTSUPP : real(queue, 0);
  };
  Pairs(device).expect_to_be_told_of_a_message();
}

// That is what happens once a real card has been reset or removed.
TEST(RdmaDriver, ThatFailsToDestroyAQueueCallsItsListenerNoMore) {
  const auto device = open_device(kHere);
  Pairs gone(device);
  ASSERT_EQ(gone.here->request_notice(/*any=*/true), 0);

  static ibv_qp* pair = nullptr;
  static ibv_cq* queue = nullptr;
  const Verbs real = verbs();
  auto& calls = const_cast<Verbs&>(verbs());
  calls.destroy_qp = [](ibv_qp* it) { return pair = it, EIO; };
  calls.destroy_cq = [](ibv_cq* it) { return queue = it, EIO; };
  gone.here.reset();
  calls = real;

  ASSERT_EQ(gone.there->post_send(0, 0, 0), 0);
  ibv_wc completion{};
  await("its arrival", [&] { return ibv_poll_cq(queue, 1, &completion) == 1; });
  Pairs(device).expect_to_be_told_of_a_message();  // Events come in order.
  EXPECT_EQ(gone.told.calls, 0U);
  real.destroy_qp(pair);
  real.destroy_cq(queue);
}

TEST(RdmaDriver, AChannelThatAQueueStillHoldsGivesUpItsDescriptor) {
  const auto device = open_device(kHere);
  ibv_context* const context = device->domain()->context;
  Owned<ibv_comp_channel> channel(verbs().create_comp_channel(context));
  const Owned<ibv_cq> queue(verbs().create_cq(context, 1, nullptr, channel.get(), 0));
  const int descriptor = channel->fd;
  channel.reset();
  EXPECT_EQ(::fcntl(descriptor, F_GETFD), -1);
}

}  // namespace
}  // namespace stile::lanes::rdma
