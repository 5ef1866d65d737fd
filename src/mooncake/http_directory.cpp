#include "mooncake/http_directory.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <nlohmann/json.hpp>
#include <thread>

#include "mooncake/http_store.hpp"
#include "mooncake/table.hpp"
#include "node/node_core.hpp"
#include "node/outbound/failure_report.hpp"
#include "os/boot_time.hpp"
#include "os/deadline.hpp"
#include "os/thread.hpp"
#include "values/text.hpp"

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;

/// A holder is sure of its name once its entry has been its own for so many looks. A lease is half
/// a look shorter, since clocks may be slewed.
constexpr int kLooksToBeSure = 3;
/// A claimant gives up on a server that is away, or keeps losing its entry.
constexpr auto kLongestClaim = 20s;

/// What a sender reads of a holder before each transfer.
struct Standing {
  std::uint64_t has_name = 1;
  /// By its kNodeClock. Release 0.4.0 leaves it at zero, and is always sure.
  std::int64_t sure_until = 1;
};
static_assert(sizeof(Standing) == LeasedNames::kStandingBytes);

struct Reading {
  explicit Reading(LeasedNames::Answer answer) {
    std::memcpy(&standing, answer.data(), sizeof standing);
    std::memcpy(&now, answer.subspan(sizeof standing).data(), sizeof now);
  }

  [[nodiscard]] bool is_sure() const {
    return standing.sure_until == 0 || now < standing.sure_until;
  }

  Standing standing;
  std::int64_t now = 0;
};

std::string to_value(const Address& address, RegionKey standing) {
  return nlohmann::json{{"address", address.to_string()},
                        {"standing", std::to_string(static_cast<std::uint64_t>(standing))}}
      .dump();
}

Result<Directory::Entry> to_entry(std::string_view key, const std::string& value) {
  const auto json = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
  const auto field = [&](const char* name) {
    const auto found = json.find(name);
    return found != json.end() && found->is_string() ? found->get<std::string>() : std::string();
  };
  const Result<Address> address = Address::parse(field("address"));
  const auto standing = values::parse_digits<std::uint64_t>(field("standing"));
  if (!address || address->incarnation == 0 || !standing) {
    return fail(Errc::invalid_argument,
                fmt::format("the metadata server's key {} is not that of an engine: {}", key,
                            values::quote(value)));
  }
  return Directory::Entry{*address, address->incarnation, RegionKey{*standing}};
}

/// Whether each of its lanes refuses connections, or leads to another process. An error does not
/// tell that from a node that lives and turns us away, as for our key or our version.
bool is_absent(Node& node, const Directory::Entry& holder) {
  std::byte standing{};  // It outlives the endpoint that writes to it.
  const CompletionQueue queue;
  Endpoint endpoint = node.connect(holder.address, queue);
  const RemoteAddress at{holder.standing.value_or(RegionKey{}), 0, holder.claimant};
  if (!endpoint.get({&standing, 1}, at, Tag{})) return false;
  for (;;) {
    const std::optional<Completion> done = queue.wait(1ms);
    if (node::FailureReport::of(endpoint).is_absent) return true;
    if (done) return done->code == Errc::peer_restarted;
  }
}

/// Succeeds only if that process is known to have ended.
Status require_dead(Node& node, std::string_view name, std::string_view key,
                    const Directory::Entry& holder) {
  const Result<std::string> table = node.lookup(holder.address, kTableName);
  if (table) {
    const Result<RegionHandle> handle = RegionHandle::parse(*table);
    if (!handle || handle->owner != holder.claimant) return {};  // Another has its ports.
    return fail(Errc::access_denied,
                fmt::format("the engine at {} has the name {}", holder.address.to_string(), name));
  }
  const Errc code = table.error().code();
  if (code == Errc::not_found || code == Errc::peer_restarted) return {};
  if (code != Errc::peer_failed) return tl::unexpected(table.error());
  const bool was_silence = table.error().was_silence();
  if (!was_silence && is_absent(node, holder)) return {};
  const std::string state =
      was_silence ? "is silent" : fmt::format("cannot be asked ({})", table.error().message());
  return fail(Errc::access_denied,
              fmt::format("the engine at {} has the name {}, and {}. If it is surely dead, "
                          "DELETE the key {} at the metadata server",
                          holder.address.to_string(), name, state, key));
}

class HttpDirectory final : public Directory {
 public:
  HttpDirectory(HttpStore store, std::string cluster, Duration look_every)
      : Directory({.has_server = true,
                   .is_remote = store.is_remote(),
                   .look_lasts = kLooksToBeSure * look_every - look_every / 2}),
        store_(std::move(store)),
        cluster_(std::move(cluster)),
        look_every_(look_every) {}

  Status claim(Node& node, const std::string& name, const std::stop_token& stop) override {
    regions_ = node::NodeCore::of(node).context->regions;
    publish({});
    key_ = key_of(name);
    value_ = to_value(node.address(), standing_key_);
    if (Status vacant = vacate(node, name, stop); !vacant) return vacant;
    may_have_entry_ = true;
    const Result<bool> is_ours = write_entry(stop);
    if (!is_ours) return tl::unexpected(is_ours.error());
    if (!*is_ours) return fail(Errc::access_denied, "another engine has just taken " + name);
    try {
      keeper_ = os::start_thread<std::jthread>([this](const std::stop_token& end) { keep(end); });
    } catch (const std::system_error& error) {
      return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
    }
    return {};
  }

  Status outlast_predecessor(const std::stop_token& stop) override {
    const os::Deadline deadline{stop};
    for (const Duration give_up_at = os::boot_time() + kLongestClaim; !stop.stop_requested();
         deadline.sleep(look_every_ / 50)) {
      if (is_lost_)
        return fail(Errc::access_denied, "another engine has just taken the key " + key_);
      const Duration now = os::boot_time();
      if (now < sure_until_.load()) return {};
      if (now >= give_up_at)
        return fail(Errc::system, "the metadata server is away, or keeps losing the key " + key_);
    }
    return os::Deadline::stopped();
  }

  // An entry that is left behind costs its successor only a look at this node's ports.
  void release() override {
    keeper_ = {};
    region_.reset();
    regions_.reset();
    if (!std::exchange(may_have_entry_, false)) return;
    try {
      const auto value = store_.get(key_, {});
      if (value && *value == value_) std::ignore = store_.remove(key_, {});
    } catch (const std::bad_alloc&) {
      return;
    }
  }

  Result<Entry> find(Node& /*node*/, const std::string& name,
                     const std::stop_token& stop) override {
    const auto value = store_.get(key_of(name), stop);
    if (!value) return tl::unexpected(value.error());
    if (*value) return to_entry(key_of(name), **value);
    return fail(Errc::not_found,
                fmt::format("the metadata server knows no engine of Stile's called {}", name));
  }

  [[nodiscard]] bool may_begin(std::string_view /*name*/, RegionKey /*standing*/,
                               Duration /*asked_at*/, LeasedNames::Answer answer) const override {
    const Reading reading(answer);
    return reading.standing.has_name != 0 && reading.is_sure();
  }

  [[nodiscard]] bool is_unsure(LeasedNames::Answer answer) const override {
    const Reading reading(answer);
    return reading.standing.has_name != 0 && !reading.is_sure();
  }

 private:
  /// Most of Mooncake's servers let only the first of two engines write a key with "rpc_meta" in
  /// it. The start keeps it apart from the entries of Mooncake's own engines.
  [[nodiscard]] std::string key_of(std::string_view name) const {
    return fmt::format("stile/{}rpc_meta/{}", cluster_, name);
  }

  Status vacate(Node& node, std::string_view name, const std::stop_token& stop) const {
    const auto value = store_.get(key_, stop);
    if (!value) return tl::unexpected(value.error());
    if (!*value) return {};
    Status dead = to_entry(key_, **value).and_then([&](const Entry& holder) {
      return require_dead(node, name, key_, holder);
    });
    if (!dead) return dead;
    // That took seconds, in which another successor may have been quicker.
    return store_.get(key_, stop).and_then([&](const std::optional<std::string>& now) {
      return now == *value ? store_.remove(key_, stop) : Status();
    });
  }

  /// Unless there is one. Says whether the entry is then ours.
  Result<bool> write_entry(const std::stop_token& stop) const {
    const auto value = store_.get(key_, stop);
    if (!value) return tl::unexpected(value.error());
    return *value ? **value == value_ : store_.put(key_, value_, stop);
  }

  // Under the same key, and in other memory, so that no sender reads half of a change.
  void publish(const Standing& standing) {
    auto words = std::make_unique<Standing>(standing);
    const auto memory = std::as_writable_bytes(std::span(words.get(), 1));
    auto registration = std::make_shared<node::Registration>(
        regions_, protocol::RegionView{standing_key_, memory, Rights::read}, nullptr);
    region_ ? regions_->replace(*registration) : regions_->add(*registration);
    standing_key_ = registration->key;
    region_ = Region(std::move(registration));  // It revokes the last, before that is freed.
    standing_ = std::move(words);
  }

  // Only this engine writes its value. So the entry has been its own all the while between two
  // looks that find it, unless it has written it in between, and no other can have renewed a lease
  // then.
  void keep(const std::stop_token& stop) {
    const os::Deadline deadline{stop};
    const Duration wait = kLooksToBeSure * look_every_;
    for (std::optional<Duration> ours_since; !stop.stop_requested(); deadline.sleep(look_every_)) {
      try {
        if (is_lost_) return publish({.has_name = 0});  // There was no memory for it last time.
        Duration asked_at = os::boot_time();
        auto value = store_.get(key_, stop);
        if (value && !*value) {
          ours_since.reset();
          std::ignore = store_.put(key_, value_, stop);  // A refusal is no proof of a rival.
          asked_at = os::boot_time();
          value = store_.get(key_, stop);
        }
        if (!value || !*value) continue;
        // Once lost, the name stays lost: senders have been told, and may have moved on.
        is_lost_ = **value != value_;
        if (is_lost_) return publish({.has_name = 0});
        if (!ours_since) ours_since = os::boot_time();
        if (asked_at - *ours_since < wait) continue;
        const Duration until = asked_at + traits.look_lasts;
        publish({.sure_until = until.count()});
        sure_until_ = until;
      } catch (const std::bad_alloc&) {
        continue;
      }
    }
  }

  const HttpStore store_;
  const std::string cluster_;
  const Duration look_every_;
  std::atomic<bool> is_lost_{false};
  std::atomic<Duration> sure_until_{};
  std::shared_ptr<node::RegionTable> regions_;
  RegionKey standing_key_{};
  std::unique_ptr<const Standing> standing_;
  std::optional<Region> region_;
  std::string key_;
  std::string value_;
  bool may_have_entry_ = false;
  std::jthread keeper_;
};

}  // namespace

Result<std::unique_ptr<Directory>> open_http_directory(std::string_view url, std::string cluster,
                                                       Duration look_every) {
  return HttpStore::open(url).map([&](HttpStore store) -> std::unique_ptr<Directory> {
    return std::make_unique<HttpDirectory>(std::move(store), std::move(cluster), look_every);
  });
}

}  // namespace stile::mooncake
