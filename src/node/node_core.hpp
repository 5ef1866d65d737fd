// A running node: how it starts, and the order in which it stops.
#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "node/calls/intake_handler.hpp"
#include "node/context.hpp"
#include "node/directory.hpp"
#include "node/keys/key_keeper.hpp"
#include "node/ports/port_keeper.hpp"
#include "node/tally.hpp"
#include "os/memory_map.hpp"
#include "stile/completion.hpp"
#include "stile/config.hpp"
#include "stile/node.hpp"

namespace stile::node {

class Drainer;
class Farewells;
class GoodbyeHandler;

class NodeCore {
 public:
  [[nodiscard]] static Result<std::unique_ptr<NodeCore>> start(
      Config config, Directory::Start directory = Directory::Start::empty);
  /// The first error that start() would meet, short of listening. It sends nothing.
  [[nodiscard]] static Status rehearse(Config config);

  [[nodiscard]] static const NodeCore& of(const Node& node) { return *node.core_; }
  [[nodiscard]] static KeyKeeper& keys_of(Node& node) { return node.core_->keys; }
  [[nodiscard]] static Birth birth_of(const Node& node) { return node.core_.birth(); }

  NodeCore();
  NodeCore(const NodeCore&) = delete;
  NodeCore& operator=(const NodeCore&) = delete;
  ~NodeCore();

  [[nodiscard]] PortKeeper& keeper() const { return *keeper_; }
  [[nodiscard]] Drainer& drainer() const { return *drainer_; }

  const std::shared_ptr<Context> context = std::make_shared<Context>();
  const std::shared_ptr<Directory> directory = std::make_shared<Directory>(context->regions);
  const CompletionQueue completions;
  const std::shared_ptr<Tally> tally = std::make_shared<Tally>();
  const Notifications notifications{context->notifications};
  const os::MemoryMap memory_map;
  /// The registry's, after a claim that etcd did not answer. It ends with the node.
  std::jthread etcd_watcher;
  std::mutex etcd_watcher_mutex;
  KeyKeeper keys{*context};

 private:
  IntakeHandler intake_{*context->notifications, *tally};
  std::unique_ptr<PortKeeper> keeper_;
  std::shared_ptr<Farewells> farewells_;
  std::unique_ptr<GoodbyeHandler> goodbye_handler_;
  std::unique_ptr<Drainer> drainer_;
};

}  // namespace stile::node
