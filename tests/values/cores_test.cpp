#include "os/cores.hpp"

#include <gtest/gtest.h>

#include "support/scratch_directory.hpp"

namespace stile::os {
namespace {

TEST(AListOfCores, HasSinglesAndRangesInAnyOrder) {
  EXPECT_EQ(Cores::parse("0-7,16-23").value().size(), 16U);
  EXPECT_EQ(Cores::parse("9,2-4,3").value(), Cores::parse("2,3,4,9"));
  EXPECT_EQ(Cores::parse("0-5").value() & Cores::parse("4-9").value(), Cores::parse("4,5"));
  EXPECT_EQ(Cores::parse("0-" + std::to_string(CPU_SETSIZE - 1)).value().size(), CPU_SETSIZE);
}

TEST(AListOfCores, IsRefusedWholeIfAnyOfItIsNonsense) {
  for (const char* list : {"", ",", "1,", ",1", "1,,2", "-1", "1-", "3-2", "1-2-3", "a", "1, 2",
                           "0x1", "0-4294967295", "99999999999999999999"}) {
    EXPECT_FALSE(Cores::parse(list)) << list;
  }
  EXPECT_FALSE(Cores::parse(std::to_string(CPU_SETSIZE)));
}

class MadeUpSystem : public testing::Test {
 protected:
  void write(const std::string& file, const std::string& line) const {
    std::filesystem::create_directories((root_ / file).parent_path());
    root_.write(file, line + '\n');
  }
  void limit_v2(const std::string& group, const std::string& limit) const {
    write("sys/fs/cgroup/" + group + "/cpu.max", limit);
  }
  void limit_v1(const std::string& group, const std::string& time) const {
    write("sys/fs/cgroup/" + group + "/cpu.cfs_quota_us", time);
    write("sys/fs/cgroup/" + group + "/cpu.cfs_period_us", "100000");
  }
  [[nodiscard]] std::optional<std::size_t> quota() const { return core_quota(root_.path()); }

  test::ScratchDirectory root_;
};

TEST_F(MadeUpSystem, ACardIsNearTheCoresOfItsNumaNodeAndAVirtualOneNearNone) {
  write("sys/class/net/eth0/device/local_cpulist", "0-3,8-11");
  write("sys/class/net/eth1/device/local_cpulist", "4-7");
  write("sys/class/net/eth2/device/local_cpulist", "");
  write("sys/class/net/veth0/mtu", "1500");
  EXPECT_EQ(Cores::near("eth0", root_.path()), Cores::parse("0-3,8-11"));
  EXPECT_EQ(Cores::near("eth1", root_.path()), Cores::parse("4-7"));
  for (const char* card : {"eth2", "veth0", "missing"}) {
    EXPECT_TRUE(Cores::near(card, root_.path()).empty()) << card;
  }
}

TEST_F(MadeUpSystem, AQuotaIsRoundedUpToWholeCores) {
  write("proc/self/cgroup", "0::/pods/a");
  for (const auto& [limit, cores] : {std::pair("1000 100000", 1U), std::pair("200000 100000", 2U),
                                     std::pair("200001 100000", 3U), std::pair("4000 1000", 4U)}) {
    limit_v2("pods/a", limit);
    EXPECT_EQ(quota(), cores) << limit;
  }
}

TEST_F(MadeUpSystem, ThereIsNoQuotaUnlessSomeGroupSetsOne) {
  EXPECT_EQ(quota(), std::nullopt);
  write("proc/self/cgroup", "3:cpu:/a\n0::/a");
  EXPECT_EQ(quota(), std::nullopt);
  limit_v1("cpu/a", "-1");
  for (const char* limit : {"max 100000", "100000 0", "0 100000", "100000", ""}) {
    limit_v2("a", limit);
    EXPECT_EQ(quota(), std::nullopt) << limit;
  }
}

TEST_F(MadeUpSystem, TheTightestOfNestedLimitsHoldsAndASiblingsDoesNot) {
  write("proc/self/cgroup", "0::/pods/a/worker");
  limit_v2("pods", "400000 100000");
  limit_v2("pods/a", "max 100000");
  limit_v2("pods/b", "100000 100000");
  limit_v2("pods/a/worker", "800000 100000");
  EXPECT_EQ(quota(), 4U);
  limit_v2("pods/a/worker", "200000 100000");
  EXPECT_EQ(quota(), 2U);
}

TEST_F(MadeUpSystem, OfTheFirstVersionsHierarchiesOnlyTheOneWithTheCpuControllerCounts) {
  write("proc/self/cgroup", "5:cpuset:/a\n4:name=systemd:/a\n3:cpuacct,cpu:/pods/a\n0::/");
  limit_v1("cpuset/a", "100000");
  limit_v1("cpuacct,cpu/pods", "250000");
  limit_v1("cpuacct,cpu/pods/a", "-1");
  EXPECT_EQ(quota(), 3U);
}

TEST_F(MadeUpSystem, AContainerFindsItsLimitAtTheRootOfItsMount) {
  limit_v1("cpu,cpuacct", "500000");
  limit_v2(".", "600000 100000");
  write("proc/self/cgroup", "3:cpu,cpuacct:/docker/0123abcd");
  EXPECT_EQ(quota(), 5U);
  for (const char* line : {"0::/", "0::/docker/0123abcd"}) {
    write("proc/self/cgroup", line);
    EXPECT_EQ(quota(), 6U) << line;
  }
}

}  // namespace
}  // namespace stile::os
