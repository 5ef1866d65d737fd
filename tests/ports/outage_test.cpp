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

}  // namespace
}  // namespace stile::test
