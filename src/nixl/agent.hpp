// What NIXL itself does above a backend: it knows whose memory is where.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>

#include "nixl/backend.hpp"
#include "nixl/descriptors.hpp"
#include "nixl/peer_memory.hpp"

namespace stile::nixl {

/// Any thread may use it. Devices and the host share one address space, so an address alone says
/// which memory is meant.
class Agent {
 public:
  explicit Agent(std::shared_ptr<Backend> backend) : backend_(std::move(backend)) {}

  [[nodiscard]] Backend& backend() const { return *backend_; }

  /// All or none. What is registered twice must be deregistered twice.
  [[nodiscard]] Status register_memory(std::span<const ByteRange> ranges);
  /// Gives the first error, such as not_found, having deregistered the others.
  [[nodiscard]] Status deregister_memory(std::span<const ByteRange> ranges);

  /// It grows whenever the registrations change.
  [[nodiscard]] std::uint64_t edition() const;
  [[nodiscard]] Result<std::string> metadata();
  /// Only of these, each of which must be exactly a registration.
  [[nodiscard]] Result<std::string> partial_metadata(std::span<const ByteRange> ranges);
  /// Gives the peer's name. Of one process's metadata, the newest counts, in whatever order they
  /// are added. But older metadata whose addresses now mean other memory gives access_denied.
  [[nodiscard]] Result<std::string> add_peer(std::string_view metadata);
  [[nodiscard]] Status add_peer(const Metadata& metadata);
  /// Only if it is that process, unless that is 0.
  bool remove_peer(std::string_view name, std::uint64_t incarnation = 0);
  [[nodiscard]] std::size_t peer_count() const;

  /// Stamps a list that is to be serialized: one stamp for each range, which holds its device.
  void stamp(std::span<const ByteRange> ranges, std::span<Stamp> stamps);
  /// An empty list for the memory that this peer, or this agent itself, now has.
  [[nodiscard]] Result<PreparedList> new_list(std::string_view name);
  [[nodiscard]] Result<std::shared_ptr<const Plan>> plan(Operation operation,
                                                         const Selection& local,
                                                         const Selection& remote) const;

 private:
  /// A descriptor that is within a view gets the view's key, though it may be meant for the pool
  /// around it. So that key outlives the view's registration, for as long as that pool's lasts.
  struct Local {
    Registration registration;
    std::size_t times = 0;            ///< 0 for a view that has outlived its registration.
    std::uint64_t registered_at = 0;  ///< The edition since which it has been, without a break.
    std::uint64_t published_at = 0;   ///< The first edition in which a peer may know of it, or 0.
    /// One around it, whose key has been given out whenever its own has.
    std::optional<Registration> pool{};
    std::vector<FileWindow> windows{};
    bool has_bond = false;  ///< Peers are told that it outlives, so no limit may prevent that.

    [[nodiscard]] std::optional<std::uint64_t> bond() const {
      if (times == 0 || !has_bond || !pool) return std::nullopt;
      return bond_of(registration.key, pool->key);
    }
  };

  [[nodiscard]] Status register_one(ByteRange range);
  [[nodiscard]] Status deregister_one(ByteRange range);
  void pass_on_views(const Registration& pool);
  [[nodiscard]] std::vector<Registration> registrations() const;
  [[nodiscard]] std::vector<FileWindow> windows() const;
  [[nodiscard]] std::vector<std::uint64_t> bonds() const;
  [[nodiscard]] const std::shared_ptr<const Coverage>& publish();
  void publish_one(Local& local, const Coverage& all);
  [[nodiscard]] bool is_registered(const Registration& registration) const;

  const std::shared_ptr<Backend> backend_;

  mutable std::mutex mutex_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, Local> local_;  // By address and size.
  /// By their pools': the keys of outliving views whose places have been registered again.
  std::multimap<RegionKey, RegionKey> displaced_;
  std::size_t outliving_ = 0;  // With those.
  std::uint64_t edition_ = 0;
  std::shared_ptr<const Coverage> coverage_;  // Of local_, or null if that has changed.
  std::map<std::string, PeerMemory, std::less<>> remote_;
};

}  // namespace stile::nixl
