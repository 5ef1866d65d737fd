// Every switch stops for most of the two seconds, and only one comes back.
#include <fmt/core.h>

#include <thread>

#include "support/descriptors.hpp"
#include "two_machines.hpp"

namespace stile::test {
namespace {

using namespace std::chrono_literals;

class OutageTimed : public TwoMachines {};

TEST_F(OutageTimed, IsOutlivedByEndpointsThatHaveOneDescriptorEach) {
  constexpr std::size_t kEndpoints = 120;
  wire_rails(*a, 3);
  wire_rails(*b, 3);
  start_target("10.0.0.2:7000,10.0.1.2:7000,10.0.2.2:7000,+192.168.0.2:7000");
  const DescriptorLimit limit(256);
  start_origin("10.0.0.1:7000,10.0.1.1:7000,10.0.2.1:7000,+192.168.0.1:7000");
  std::vector<Endpoint> crowd;
  while (crowd.size() < kEndpoints) crowd.push_back(origin->connect(target->address));
  const auto issue = [&] {
    for (Endpoint& each : crowd) must(each.add(target->handle.at(0), 1, Tag{}));
  };
  const auto failures = [&] {
    std::size_t count = 0;
    for (std::size_t left = kEndpoints; left > 0; --left)
      count += origin->completions().wait(kForever).value().ok() ? 0 : 1;
    return count;
  };
  issue();
  ASSERT_EQ(failures(), 0U);

  // The kernel would ask for a neighbour that it has lost only once a second.
  for (const auto& [from, to] : {std::pair{&*a, &*b}, std::pair{&*b, &*a}}) {
    const std::string link = to->ip("-o link show eth1");
    from->ip(fmt::format("neigh replace 10.0.1.{} dev eth1 nud permanent lladdr {}",
                         to == &*a ? 1 : 2, link.substr(link.find("link/ether ") + 11, 17)));
  }
  for (const unsigned number : {0, 1, 2, 3}) network->break_switch(number);
  const auto began = std::chrono::steady_clock::now();
  issue();
  std::this_thread::sleep_until(began + 1400ms);
  network->mend_switch(1);
  EXPECT_EQ(failures(), 0U);
}

TEST_F(OutageTimed, OfNewConnectionsAloneFailsNobodyWhileThePeerAnswersAnOldOne) {
  wire_rails(*a, 1);
  wire_rails(*b, 1);
  start_target("10.0.0.2:7000,+192.168.0.2:7000");
  start_origin("10.0.0.1:7000,+192.168.0.1:7000");
  Endpoint old = origin->connect(target->address);
  const auto add_by_the_old = [&] {
    must(old.add(target->handle.at(0), 1, Tag{}));
    return origin->completions().wait(kForever).value().code;
  };
  ASSERT_EQ(add_by_the_old(), Errc::ok);

  // As a full backlog does.
  b->run(
      "nft 'add table ip f; add chain ip f in { type filter hook input priority 0; };"
      " add rule ip f in tcp dport 7000 tcp flags syn drop'");
  Endpoint fresh = origin->connect(target->address);
  must(fresh.add(target->handle.at(0), 1, Tag{}));
  for (int round = 0; round < 150; ++round, std::this_thread::sleep_for(20ms))
    ASSERT_EQ(add_by_the_old(), Errc::ok);
  b->run("nft delete table ip f");
  EXPECT_EQ(origin->completions().wait(kForever).value().code, Errc::ok);
}

}  // namespace
}  // namespace stile::test
