// Where a node's cluster keys come from, and how they change while it runs.
//
// A key file is read every second, on a thread of its own, since its file system may hang. It is
// not watched: inotify misses network file systems, and a user may have only 128 instances.
// A thread that is stuck there is left behind when the node stops, and touches the node no more.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "stile/config.hpp"
#include "stile/snapshot.hpp"

namespace stile::node {

struct Context;

/// The keys that a node would start with. Afterwards `config.key` is empty only if there are none,
/// and `config.key_file` is set only if it is to be followed.
[[nodiscard]] Result<std::vector<ClusterKey>> settle_keys(Config& config);

/// Whether a node can have these.
[[nodiscard]] Status validate_keys(std::span<const ClusterKey> keys);

class KeyKeeper {
 public:
  explicit KeyKeeper(Context& context) : context_(context) {}
  KeyKeeper(const KeyKeeper&) = delete;
  KeyKeeper& operator=(const KeyKeeper&) = delete;
  ~KeyKeeper() { stop(); }

  /// With what settle_keys() has found.
  [[nodiscard]] Status start(std::vector<ClusterKey> keys, const std::filesystem::path& file);
  /// From now on it has the keys of `leader`, however those change. That must outlast it. Both must
  /// have started with a key, or neither.
  void mirror(KeyKeeper& leader);
  /// Before the node's threads do.
  void stop();

  // As the Node's.
  [[nodiscard]] Status set(std::span<const ClusterKey> keys);
  [[nodiscard]] KeysSnapshot snapshot() const;

  /// The first is the one to dial with.
  [[nodiscard]] std::vector<ClusterKey> current() const;

 private:
  class Follower;

  void replace(std::span<const ClusterKey> keys);

  Context& context_;
  KeyKeeper* leader_ = nullptr;
  std::mutex mutex_;  // So that a mirror sees changes in the same order.
  std::vector<KeyKeeper*> mirrors_;
  std::shared_ptr<Follower> follower_;
  std::thread thread_;
};

}  // namespace stile::node
