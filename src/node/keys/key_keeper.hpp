// Where a node's cluster keys come from, and how they change while it runs.
//
// A key file is read every second, on a thread of its own, since its file system may hang. It is
// not watched: inotify misses network file systems, and a user may have only 128 instances.
#pragma once

#include <filesystem>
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

class KeyKeeper {
 public:
  explicit KeyKeeper(Context& context) : context_(context) {}

  /// With what settle_keys() has found.
  [[nodiscard]] Status start(std::vector<ClusterKey> keys, const std::filesystem::path& file);
  /// Before the node's threads do.
  void stop() { follower_ = {}; }

  // As the Node's.
  [[nodiscard]] Status set(std::span<const ClusterKey> keys);
  [[nodiscard]] KeysSnapshot snapshot() const;

 private:
  void follow(const std::stop_token& stop, const std::filesystem::path& file);
  /// True if it has changed, and should be read again soon.
  [[nodiscard]] Result<bool> read(const std::filesystem::path& file);

  Context& context_;
  std::vector<ClusterKey> adopted_;  // The follower's: what it last took from the file,
  std::vector<ClusterKey> seen_;     // and what it last read there.
  mutable std::mutex mutex_;
  std::string file_error_;
  std::jthread follower_;
};

}  // namespace stile::node
