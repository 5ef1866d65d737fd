// What lies behind the C API's opaque types, and the conversions that several files need.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "stile/stile.h"
#include "stile/stile.hpp"

struct stile_config {
  stile::Config config;
};

struct stile_queue {
  stile::CompletionQueue queue;
};

struct stile_region {
  stile::Region region;
};

struct stile_exposure {
  stile::Exposure exposure;
};

struct stile_endpoint {
  std::string peer;
  stile::Endpoint endpoint;
};

struct stile_node {
  stile::Node node;
  stile_queue queue{node.completions()};

  // The text of each address that has been handed out. The node keeps the keys alive. The lock
  // is taken only when the address has changed, so that a forked child does not find it held.
  using Texts = std::map<const stile::Address*, std::string>;
  mutable std::mutex mutex{};
  mutable Texts addresses = text_of(node.address());
  mutable std::atomic<const Texts::value_type*> latest = &*addresses.begin();

  static Texts text_of(const stile::Address& address) { return {{&address, address.to_string()}}; }
};

namespace stile::c {

// A doorbell is one word that is valid when zero, so C programs can own the storage.
static_assert(sizeof(stile_doorbell) == sizeof(Doorbell));
static_assert(alignof(stile_doorbell) == alignof(Doorbell));

inline Doorbell* from_c(stile_doorbell* doorbell) {
  return reinterpret_cast<Doorbell*>(doorbell);
}

inline RemoteAddress remote(stile_remote at) {
  return {RegionKey{at.key}, at.offset, at.owner};
}

inline int64_t unix_ns(std::chrono::system_clock::time_point time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

stile_address address_to_c(const Address& address);
stile_listing* new_listing(Publications texts);
stile_handle to_c(const RegionHandle& handle);
Result<Rights> rights_from_c(stile_rights rights);
Result<Fault> from_c(const stile_fault& fault);

}  // namespace stile::c
