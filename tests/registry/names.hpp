// An etcd, two nodes, and the ways in which tests meddle with the name "a".
#pragma once

#include <gmock/gmock.h>

#include <thread>

#include "registry/etcd.hpp"
#include "registry/etcd_server.hpp"
#include "registry/tenure.hpp"
#include "support/forwarder.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {

inline std::string_view text_of(const Forwarder::Passage& passage) {
  return {reinterpret_cast<const char*>(passage.bytes.data()), passage.bytes.size()};
}

inline RegistryConfig config_through(const Forwarder& member) {
  return {.endpoints = {member.front().to_string()}, .timeout = kPatience / 4};
}

inline std::shared_ptr<registry::Etcd> client_of(const Forwarder& member) {
  return std::make_shared<registry::Etcd>(config_through(member));
}

class Names : public testing::Test {
 protected:
  [[nodiscard]] Registry open_with_lease(std::chrono::seconds lease) const {
    RegistryConfig config = etcd_.config();
    config.lease = lease;
    return must(Registry::open(config));
  }

  /// A claim that renews only when the test says so.
  [[nodiscard]] registry::Tenure tenure_with(std::chrono::seconds lease) const {
    return {client_, {"/stile/", "a", lease}};
  }

  [[nodiscard]] registry::Holding holding_of(const std::string& name) {
    return must(registry::Holding::read(by_hand_, "/stile/" + name, {}));
  }

  /// As an operator would with etcdctl.
  void put_by_hand(const std::string& key, const std::string& value,
                   registry::LeaseId lease = registry::LeaseId::none) {
    const auto revision = must(by_hand_.get(key)).value_or(registry::Entry{}).revision;
    ASSERT_TRUE(must(by_hand_.put_if_unchanged({key, value, lease, revision})));
  }

  /// As if its holder had been away so long that even the record of its claim has gone.
  void expire_for_a_day() {
    const registry::Holding holding = holding_of("a");
    by_hand_.revoke(holding.entry.lease);
    by_hand_.revoke(holding.record.lease);
  }

  /// Etcd's clock tells whole seconds, and a test can empty it in less.
  void await_etcds_next_second() {
    const auto date = [&] { return must(by_hand_.get_dated("/any")).date_s; };
    await("etcd's clock to tick", [&, first = date()] {
      std::this_thread::sleep_for(20ms);
      return date() > first;
    });
  }

  /// The incarnation that answers a third node's endpoint.
  [[nodiscard]] std::uint64_t reached_by_name() {
    Node asker = must(Node::start({}));
    Endpoint endpoint = must(registry_.connect(asker, "a", kPatience));
    must(endpoint.ping(Tag{}));
    EXPECT_EQ(next_completion(asker.completions()).code, Errc::ok);
    return endpoint.peer_incarnation();
  }

  EtcdServer etcd_;
  registry::Etcd by_hand_{etcd_.config()};
  std::shared_ptr<registry::Etcd> client_ = std::make_shared<registry::Etcd>(etcd_.config());
  Registry registry_ = must(Registry::open(etcd_.config()));
  Node node_ = must(Node::start({}));
  Node other_ = must(Node::start({}));
};

}  // namespace stile::test
