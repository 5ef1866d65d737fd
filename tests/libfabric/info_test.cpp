// What fi_getinfo() offers, and what it turns down.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <rdma/providers/fi_prov.h>

#include <cstdlib>
#include <functional>
#include <map>

#include "libfabric/support/port.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {
namespace {

TEST(Info, WithoutHintsItOffersOneSidedOperationsWithFencesAndNothingElse) {
  const Owned<fi_info> info = get_info(nullptr);
  ASSERT_TRUE(info);
  EXPECT_EQ(info->next, nullptr);
  EXPECT_STREQ(info->fabric_attr->prov_name, "stile");
  EXPECT_EQ(info->caps, FI_RMA | FI_ATOMIC | FI_FENCE | FI_READ | FI_WRITE | FI_REMOTE_READ |
                            FI_REMOTE_WRITE | FI_LOCAL_COMM);
  EXPECT_EQ(info->mode, 0U);
  EXPECT_EQ(info->ep_attr->type, FI_EP_RDM);
  EXPECT_EQ(info->tx_attr->msg_order, FI_ORDER_NONE);
  EXPECT_EQ(info->domain_attr->threading, FI_THREAD_SAFE);
  EXPECT_EQ(info->domain_attr->data_progress, FI_PROGRESS_AUTO);
  EXPECT_EQ(info->domain_attr->mr_mode, FI_MR_PROV_KEY);
  EXPECT_EQ(info->domain_attr->cq_data_size, 0U);
}

// libfabric passes over a provider that declares less than the application asks for.
TEST(Info, TheProviderDeclaresEveryVersionOfTheSecondRelease) {
  // First, since libfabric forgets any parameter that is defined before it has started.
  EXPECT_TRUE(get_info(nullptr));
  void* const library = dlopen(PROVIDER_PATH "/libstile-fi.so", RTLD_NOW);
  ASSERT_NE(library, nullptr);
  const auto start = reinterpret_cast<fi_provider* (*)()>(dlsym(library, "fi_prov_ini"));
  EXPECT_EQ(start()->fi_version, FI_VERSION(3U, 0U) - 1);
  dlclose(library);
}

TEST(Info, OnlyThePrimaryCapabilitiesThatWereAskedForComeBack) {
  const Owned<fi_info> hints = usual_hints();
  hints->caps = FI_RMA | FI_WRITE;
  EXPECT_EQ(get_info(hints.get())->caps, FI_RMA | FI_WRITE | FI_FENCE | FI_LOCAL_COMM);
}

TEST(Info, EveryOtherCapabilityIsTurnedDown) {
  const std::uint64_t offered = get_info(nullptr)->caps;
  const Owned<fi_info> hints = usual_hints();
  for (unsigned bit = 0; bit < 64; ++bit) {
    const std::uint64_t capability = std::uint64_t{1} << bit;
    hints->caps = FI_RMA | capability;
    EXPECT_EQ(get_info(hints.get()) != nullptr, (offered & capability) != 0) << "bit " << bit;
  }
}

TEST(Info, HintsThatAskForMoreThanWorksAreTurnedDown) {
  const Owned<fi_info> offer = get_info(usual_hints().get());
  const fi_tx_attr tx = *offer->tx_attr;
  const std::map<std::string, std::function<void(fi_info&)>> demands = {
      {"connections", [](fi_info& i) { i.ep_attr->type = FI_EP_MSG; }},
      {"IP addresses", [](fi_info& i) { i.addr_format = FI_SOCKADDR_IN; }},
      {"ordered writes", [](fi_info& i) { i.tx_attr->msg_order = FI_ORDER_WAW; }},
      {"ordered completions", [](fi_info& i) { i.tx_attr->comp_order = FI_ORDER_STRICT; }},
      {"ordered data", [](fi_info& i) { i.rx_attr->comp_order = FI_ORDER_DATA; }},
      {"persistence", [](fi_info& i) { i.tx_attr->op_flags = FI_COMMIT_COMPLETE; }},
      {"scalable endpoints", [](fi_info& i) { i.ep_attr->tx_ctx_cnt = 2; }},
      {"remote data", [](fi_info& i) { i.domain_attr->cq_data_size = 4; }},
      {"short keys", [](fi_info& i) { i.domain_attr->mr_key_size = 4; }},
      {"its own keys", [](fi_info& i) { i.domain_attr->mr_mode = FI_MR_VIRT_ADDR; }},
      {"scalable regions", [](fi_info& i) { i.domain_attr->mr_mode = FI_MR_SCALABLE; }},
      {"larger injects", [&](fi_info& i) { i.tx_attr->inject_size = tx.inject_size + 1; }},
      {"a deeper queue", [&](fi_info& i) { i.tx_attr->size = tx.size + 1; }},
      {"more segments", [&](fi_info& i) { i.tx_attr->iov_limit = tx.iov_limit + 1; }},
  };
  EXPECT_TRUE(get_info(offer.get())) << "its own offer";
  for (const auto& [what, demand] : demands) {
    const Owned<fi_info> hints = usual_hints();
    demand(*hints);
    EXPECT_FALSE(get_info(hints.get())) << what;
  }
}

TEST(Info, RegionsHaveVirtualAddressesOnlyIfTheApplicationCanUseThem) {
  const auto granted = [](int mr_mode, std::uint32_t version = fi_version()) {
    const Owned<fi_info> hints = usual_hints();
    hints->domain_attr->mr_mode = mr_mode;
    return get_info(hints.get(), version)->domain_attr->mr_mode;
  };
  EXPECT_EQ(granted(FI_MR_PROV_KEY | FI_MR_LOCAL | FI_MR_RAW), FI_MR_PROV_KEY);
  EXPECT_EQ(granted(FI_MR_PROV_KEY | FI_MR_VIRT_ADDR | FI_MR_ALLOCATED),
            FI_MR_PROV_KEY | FI_MR_VIRT_ADDR);
  EXPECT_EQ(granted(FI_MR_BASIC), FI_MR_BASIC);
  EXPECT_EQ(granted(FI_MR_UNSPEC, FI_VERSION(1, 4)), FI_MR_BASIC);
}

class Configured : public testing::Test {
 protected:
  ~Configured() override { unsetenv("FI_STILE_CONFIG"); }

  void configure(std::string_view toml) {
    setenv("FI_STILE_CONFIG", scratch_.write("node.toml", toml).c_str(), 1);
  }
  void configure_lanes(int count) {
    std::string toml;
    for (int lane = 0; lane < count; ++lane) toml += "[[lane]]\nlisten = '127.0.0.1:0'\n";
    configure(toml);
  }

 private:
  ScratchDirectory scratch_;
};

TEST_F(Configured, RemotePeersAreOfferedOnlyWithALaneBeyondLoopback) {
  const Owned<fi_info> hints = usual_hints();
  hints->caps |= FI_REMOTE_COMM;
  EXPECT_FALSE(get_info(hints.get()));
  configure("[[lane]]\nlisten = '192.0.2.1:0'\n");  // Nothing listens until a domain is opened.
  EXPECT_TRUE(get_info(hints.get()));
}

TEST_F(Configured, ABadFileMeansNoOffer) {
  configure("lanes = 3");
  EXPECT_FALSE(get_info(usual_hints().get()));
}

TEST_F(Configured, EncryptionCanBeAskedForAndThenNeedsAKey) {
  setenv("FI_STILE_ENCRYPT", "please", 1);
  EXPECT_FALSE(get_info(usual_hints().get()));
  setenv("FI_STILE_ENCRYPT", "1", 1);
  EXPECT_ANY_THROW(Port());
  unsetenv("FI_STILE_ENCRYPT");
  EXPECT_NO_THROW(Port());
}

TEST_F(Configured, ANodeHasANameHoweverManyLanesItHas) {
  for (const int lanes : {8, 9, 16}) {
    configure_lanes(lanes);
    const Port port;
    const fi_addr_t self = port.insert(port.name());
    EXPECT_EQ(port.outcome(fi_read(port.ep(), nullptr, 0, nullptr, self, 0, 0, nullptr)), 0);
  }
}

}  // namespace
}  // namespace stile::test
