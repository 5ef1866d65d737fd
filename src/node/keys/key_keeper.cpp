#include "node/keys/key_keeper.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <cstdlib>

#include "node/context.hpp"
#include "values/cluster_key.hpp"
#include "values/thread.hpp"

namespace stile::node {
namespace {

constexpr const char* kVariable = "STILE_KEY_FILE";
constexpr std::chrono::milliseconds kBetweenReads{1000};
constexpr std::chrono::milliseconds kSettlingTime{100};

bool same(std::span<const ClusterKey> a, std::span<const ClusterKey> b) {
  return std::ranges::equal(a, b, {}, &ClusterKey::bytes, &ClusterKey::bytes);
}

bool has(std::span<const ClusterKey> keys, const ClusterKey& key) {
  return std::ranges::count(keys, key.bytes, &ClusterKey::bytes) > 0;
}

Status validate(std::span<const ClusterKey> keys) {
  if (keys.empty() || keys.size() > kMaxClusterKeys)
    return fail(Errc::invalid_argument, fmt::format("a node takes 1 to {} keys", kMaxClusterKeys));
  // It is what a node without a key uses, so it would admit anyone.
  if (has(keys, ClusterKey()))
    return fail(Errc::invalid_argument, "the cluster key is all zeros; see `stile keygen`");
  return {};
}

}  // namespace

Result<std::vector<ClusterKey>> settle_keys(Config& config) {
  const char* const named =
      config.key || !config.key_file.empty() ? nullptr : ::secure_getenv(kVariable);
  if (named != nullptr) config.key_file = named;
  if (!config.key_file.empty()) {
    auto keys = values::load_keys(config.key_file);
    if (!keys && !config.key) {
      if (named == nullptr) return keys;
      return fail(keys.error().code(), fmt::format("{}: {}", kVariable, keys.error().message()));
    }
    // Settings that were read before a rotation have a copy of a key that is now withdrawn.
    if (!config.key || values::was_read_from(*config.key, config.key_file)) {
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

Status KeyKeeper::start(std::vector<ClusterKey> keys, const std::filesystem::path& file) {
  if (keys.empty()) return {};
  if (auto valid = validate(keys); !valid) return valid;
  context_.keyring.replace(keys);
  context_.editions.common.keyring = &context_.keyring;
  if (file.empty()) return {};
  adopted_ = std::move(keys);
  try {
    follower_ = values::start_thread<std::jthread>(
        [this, file](const std::stop_token& stop) { follow(stop, file); });
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot follow the key file: {}", error.what()));
  }
  return {};
}

Status KeyKeeper::set(std::span<const ClusterKey> keys) {
  if (context_.editions.common.keyring == nullptr)
    return fail(Errc::invalid_argument,
                "a node that has started without a key cannot be given one");
  if (auto valid = validate(keys); !valid) return valid;
  if (context_.keyring.replace(keys)) context_.scheduler.wake_all();
  return {};
}

KeysSnapshot KeyKeeper::snapshot() const {
  KeysSnapshot snapshot;
  for (const auto& entry : context_.keyring.entries()) snapshot.ids.push_back(entry.key.id());
  const std::lock_guard lock(mutex_);
  snapshot.file_error = file_error_;
  return snapshot;
}

void KeyKeeper::follow(const std::stop_token& stop, const std::filesystem::path& file) {
  std::condition_variable stopped;
  const std::stop_callback wake(stop, [&] {
    const std::lock_guard lock(mutex_);
    stopped.notify_one();
  });
  for (bool changing = false;;) {
    std::unique_lock lock(mutex_);
    if (stopped.wait_for(lock, changing ? kSettlingTime : kBetweenReads,
                         [&] { return stop.stop_requested(); }))
      return;
    lock.unlock();
    try {
      const Result<bool> result = read(file);
      changing = result.value_or(false);
      lock.lock();
      file_error_ = result ? std::string_view() : result.error().message();
    } catch (const std::bad_alloc&) {
      continue;  // The keys stay as they are until the next try.
    }
  }
}

// A file that is half written may lack a key, whose connections would be closed for nothing. So
// it is believed once it has been the same twice.
Result<bool> KeyKeeper::read(const std::filesystem::path& file) {
  const std::vector<ClusterKey> before = std::exchange(seen_, {});
  auto keys = values::load_keys(file);
  if (!keys) return tl::unexpected(keys.error());
  seen_ = *keys;
  if (same(*keys, adopted_)) return false;
  if (!same(*keys, before)) return true;
  if (auto done = set(*keys); !done) return tl::unexpected(done.error());
  adopted_ = std::move(*keys);
  return false;
}

}  // namespace stile::node
