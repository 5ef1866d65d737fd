#include "node/keys/key_keeper.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <cstdlib>
#include <mutex>

#include "config/cluster_key.hpp"
#include "node/context.hpp"
#include "os/thread.hpp"

namespace stile::node {
namespace {

constexpr const char* kVariable = "STILE_KEY_FILE";
constexpr std::chrono::milliseconds kBetweenReads{1000};
constexpr std::chrono::milliseconds kSettlingTime{100};
constexpr std::chrono::milliseconds kLongestReadAtStop{500};

bool same(std::span<const ClusterKey> a, std::span<const ClusterKey> b) {
  return std::ranges::equal(a, b, {}, &ClusterKey::bytes, &ClusterKey::bytes);
}

bool has(std::span<const ClusterKey> keys, const ClusterKey& key) {
  return std::ranges::count(keys, key.bytes, &ClusterKey::bytes) > 0;
}

}  // namespace

Status validate_keys(std::span<const ClusterKey> keys) {
  if (keys.empty() || keys.size() > kMaxClusterKeys)
    return fail(Errc::invalid_argument, fmt::format("a node takes 1 to {} keys", kMaxClusterKeys));
  // It is what a node without a key uses, so it would admit anyone.
  if (has(keys, ClusterKey()))
    return fail(Errc::invalid_argument, "the cluster key is all zeros; see `stile keygen`");
  return {};
}

Result<std::vector<ClusterKey>> settle_keys(Config& config) {
  const char* const named =
      config.key || !config.key_file.empty() ? nullptr : ::secure_getenv(kVariable);
  if (named != nullptr) config.key_file = named;
  if (!config.key_file.empty()) {
    auto keys = config::load_keys(config.key_file);
    if (!keys && !config.key) {
      if (named == nullptr) return keys;
      return fail(keys.error().code(), fmt::format("{}: {}", kVariable, keys.error().message()));
    }
    // Settings that were read before a rotation have a copy of a key that is now withdrawn.
    if (!config.key || config::was_read_from(*config.key, config.key_file)) {
      if (!keys) keys = std::vector{*config.key};  // Until the file can be read.
      std::error_code ignored;
      config.key_file = absolute(config.key_file, ignored);
      config.key = keys->front();
      return keys;
    }
    config.key_file.clear();
  }
  return config.key ? std::vector{*config.key} : std::vector<ClusterKey>();
}

/// What the thread has, which may outlive the keeper.
class KeyKeeper::Follower {
 public:
  Follower(KeyKeeper& keeper, std::filesystem::path file, std::vector<ClusterKey> keys)
      : file_(std::move(file)), adopted_(std::move(keys)), keeper_(&keeper) {}

  void run() {
    std::unique_lock lock(mutex_);
    for (bool changing = false; !changed_.wait_for(lock, changing ? kSettlingTime : kBetweenReads,
                                                   [&] { return keeper_ == nullptr; });) {
      try {
        lock.unlock();
        auto keys = config::load_keys(file_);
        lock.lock();
        if (keeper_ == nullptr) break;
        const Result<bool> result = adopt(std::move(keys));
        changing = result.value_or(false);
        error_ = result ? std::string_view() : result.error().message();
      } catch (const std::bad_alloc&) {  // The keys stay as they are until the next try.
        if (!lock) lock.lock();
      }
    }
    has_ended_ = true;
    changed_.notify_all();
  }

  /// False if the thread is stuck.
  [[nodiscard]] bool stop() {
    std::unique_lock lock(mutex_);
    keeper_ = nullptr;
    changed_.notify_all();
    return changed_.wait_for(lock, kLongestReadAtStop, [&] { return has_ended_; });
  }

  [[nodiscard]] std::string error() const {
    const std::lock_guard lock(mutex_);
    return error_;
  }

 private:
  // A file that is half written may lack a key, whose connections would be closed for nothing. So
  // it is believed once it has been the same twice. True if it should be read again soon.
  Result<bool> adopt(Result<std::vector<ClusterKey>> keys) {
    const std::vector<ClusterKey> before = std::exchange(seen_, {});
    if (!keys) return tl::unexpected(keys.error());
    seen_ = *keys;
    if (same(*keys, adopted_)) return false;
    if (!same(*keys, before)) return true;
    if (auto done = keeper_->set(*keys); !done) return tl::unexpected(done.error());
    adopted_ = std::move(*keys);
    return false;
  }

  const std::filesystem::path file_;
  std::vector<ClusterKey> adopted_;  // What it last took from the file,
  std::vector<ClusterKey> seen_;     // and what it last read there.
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  KeyKeeper* keeper_;  // Null once that has stopped.
  std::string error_;
  bool has_ended_ = false;
};

Status KeyKeeper::start(std::vector<ClusterKey> keys, const std::filesystem::path& file) {
  if (keys.empty()) return {};
  if (auto valid = validate_keys(keys); !valid) return valid;
  context_.keyring.replace(keys);
  context_.editions.common.keyring = &context_.keyring;
  if (file.empty()) return {};
  follower_ = std::make_shared<Follower>(*this, file, std::move(keys));
  try {
    thread_ = os::start_thread([follower = follower_] { follower->run(); });
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot follow the key file: {}", error.what()));
  }
  return {};
}

void KeyKeeper::mirror(KeyKeeper& leader) {
  const std::lock_guard lock(leader.mutex_);
  replace(leader.current());
  leader.mirrors_.push_back(this);
  leader_ = &leader;
}

void KeyKeeper::stop() {
  if (KeyKeeper* const leader = std::exchange(leader_, nullptr)) {
    const std::lock_guard lock(leader->mutex_);
    std::erase(leader->mirrors_, this);
  }
  if (!thread_.joinable()) return;
  follower_->stop() ? thread_.join() : thread_.detach();
}

Status KeyKeeper::set(std::span<const ClusterKey> keys) {
  if (context_.editions.common.keyring == nullptr)
    return fail(Errc::invalid_argument,
                "a node that has started without a key cannot be given one");
  if (auto valid = validate_keys(keys); !valid) return valid;
  const std::lock_guard lock(mutex_);
  replace(keys);
  for (KeyKeeper* const each : mirrors_) each->replace(keys);
  return {};
}

void KeyKeeper::replace(std::span<const ClusterKey> keys) {
  if (context_.keyring.replace(keys)) context_.scheduler.wake_all();
}

std::vector<ClusterKey> KeyKeeper::current() const {
  std::vector<ClusterKey> keys;
  for (const auto& entry : context_.keyring.entries()) keys.push_back(entry.key);
  return keys;
}

KeysSnapshot KeyKeeper::snapshot() const {
  KeysSnapshot snapshot;
  for (const ClusterKey& key : current()) snapshot.ids.push_back(key.id());
  if (follower_) snapshot.file_error = follower_->error();
  return snapshot;
}

}  // namespace stile::node
