// A memory region is a Region, and its key is that Region's 64 random bits.
#pragma once

#include "domain.hpp"
#include "stile/region.hpp"

namespace stile::fabric {

class MemoryRegion final : public Object<MemoryRegion, fid_mr, FI_CLASS_MR> {
 public:
  MemoryRegion(Domain& domain, Region region, std::uint64_t first_offset);

  int control(int command, void* argument);

 private:
  Use<Domain> domain_;
  Region region_;
  std::uint64_t first_offset_;
};

/// fi_mr_reg() and its relatives.
extern fi_ops_mr registration_table;

/// Nobody needs raw keys here, but they work: a raw key is the key's own bytes.
int map_raw_key(const struct fi_mr_map_raw& request);

}  // namespace stile::fabric
