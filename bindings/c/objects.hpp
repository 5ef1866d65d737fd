// What lies behind the C API's opaque types, and the conversions that several files need.
#pragma once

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

struct stile_endpoint {
  std::string peer;
  stile::Endpoint endpoint;
};

struct stile_node {
  stile::Node node;
  std::string address = node.address().to_string();
  stile_queue queue{node.completions()};
};

namespace stile::c {

// A doorbell is one word that is valid when zero, so C programs can own the storage.
static_assert(sizeof(stile_doorbell) == sizeof(Doorbell));
static_assert(alignof(stile_doorbell) == alignof(Doorbell));

inline Doorbell* from_c(stile_doorbell* doorbell) {
  return reinterpret_cast<Doorbell*>(doorbell);
}

inline int64_t unix_ns(std::chrono::system_clock::time_point time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

stile_listing* new_listing(Publications texts);
Result<Rights> rights_from_c(stile_rights rights);
Result<Fault> from_c(const stile_fault& fault);

}  // namespace stile::c
