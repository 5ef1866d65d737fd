// A node of 0.3 is refused, and that does not pass for its death or its silence.
#include "registry/names.hpp"
#include "support/outdated_node.hpp"

namespace stile::test {
namespace {

constexpr const char* kStep = "upgrade through 0.4";

class AnOutdatedHolder : public Names {
 protected:
  AnOutdatedHolder() {
    make_outdated(node_);
    must(holder_.begin(node_));
  }

  registry::Tenure holder_ = tenure_with(10s);  // It never renews, so only its answers tell.
};

TEST_F(AnOutdatedHolder, IsNotWaitedForByConnect) {
  EXPECT_THAT(registry_.connect(other_, "a", kPatience), FailsWith(Errc::invalid_argument, kStep));
}

TEST_F(AnOutdatedHolder, KeepsItsNameEvenOnceEtcdHasForgottenIt) {
  EXPECT_THAT(registry_.claim(other_, "a"), FailsWith(Errc::access_denied, kStep));
  expire_for_a_day();
  EXPECT_THAT(registry_.claim(other_, "a"), FailsWith(Errc::access_denied, kStep));
}

using AnOutdatedStranger = Names;

TEST_F(AnOutdatedStranger, OnADeadHoldersPortsDoesNotKeepTheNameTaken) {
  registry::Tenure dead = tenure_with(2s);
  Address ports;
  {
    Node holder = must(Node::start(config_for(private_lanes(4))));
    must(dead.begin(holder));
    ports = holder.address();
  }
  Node stranger = must(Node::start(config_for(ports)));
  make_outdated(stranger);
  EXPECT_THAT(registry_.claim(other_, "a"), Succeeds());
}

}  // namespace
}  // namespace stile::test
