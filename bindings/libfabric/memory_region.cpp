#include "memory_region.hpp"

#include <sys/uio.h>

#include <cstring>

namespace stile::fabric {
namespace {

// Atomics go with the right to write. Those that fetch need the right to read as well.
Rights rights_for(std::uint64_t access) {
  const bool read = (access & FI_REMOTE_READ) != 0;
  if ((access & FI_REMOTE_WRITE) == 0) return read ? Rights::read : Rights::none;
  return read ? Rights::all : Rights::write | Rights::blind_atomic;
}

int open_region(Domain& domain, const iovec& segment, std::uint64_t access, fid_mr** out,
                void* context) {
  if (refuses_memory(domain)) return -FI_EOPNOTSUPP;
  const std::span memory(static_cast<std::byte*>(segment.iov_base), segment.iov_len);
  const std::uint64_t first_offset =
      domain.has_virtual_addresses() ? reinterpret_cast<std::uintptr_t>(memory.data()) : 0;
  const Rights rights = rights_for(access);
  auto region = domain.node().register_region(memory, rights, nullptr, first_offset);
  // Open MPI asks for every right on whatever it sends from, constants included. Memory
  // that cannot be written is opened for reading, and a peer that writes to it is refused.
  if (!region && allows(rights, Rights::read | Rights::write)) {
    warn(region.error().message());
    region = domain.node().register_region(memory, Rights::read, nullptr, first_offset);
  }
  if (!region) {
    warn(region.error().message());
    return -FI_EINVAL;
  }
  return MemoryRegion::create(out, context, domain, std::move(*region), first_offset);
}

int register_vector(fid_t object, const iovec* segments, std::size_t count, std::uint64_t access,
                    std::uint64_t offset, std::uint64_t /*requested_key*/, std::uint64_t flags,
                    fid_mr** out, void* context) noexcept {
  if (flags != 0) return -FI_EOPNOTSUPP;
  if (count != 1 || offset != 0) return -FI_EINVAL;
  return guard([&] { return open_region(Domain::from(object), *segments, access, out, context); });
}

int register_buffer(fid_t object, const void* buffer, std::size_t bytes, std::uint64_t access,
                    std::uint64_t offset, std::uint64_t requested_key, std::uint64_t flags,
                    fid_mr** out, void* context) noexcept {
  const iovec segment{const_cast<void*>(buffer), bytes};
  return register_vector(object, &segment, 1, access, offset, requested_key, flags, out, context);
}

// `iface` is not read: it counts only with FI_HMEM, and older callers have no such field.
int register_attributes(fid_t object, const fi_mr_attr* attr, std::uint64_t flags,
                        fid_mr** out) noexcept {
  if (Domain::from(object).api_version() >= FI_VERSION(1, 5) && attr->auth_key_size != 0) {
    return -FI_EOPNOTSUPP;
  }
  return register_vector(object, attr->mr_iov, attr->iov_count, attr->access, attr->offset,
                         attr->requested_key, flags, out, attr->context);
}

}  // namespace

fi_ops_mr registration_table{sizeof registration_table, register_buffer, register_vector,
                             register_attributes};

MemoryRegion::MemoryRegion(Domain& domain, Region region, std::uint64_t first_offset)
    : domain_(domain), region_(std::move(region)), first_offset_(first_offset) {
  key = static_cast<std::uint64_t>(region_.handle().key);
}

int MemoryRegion::control(int command, void* argument) {
  if (command != FI_GET_RAW_MR) return -FI_ENOSYS;
  const auto& request = *static_cast<struct fi_mr_raw_attr*>(argument);
  *request.base_addr = first_offset_;
  return copy_out(&key, sizeof key, request.raw_key, request.key_size);
}

int map_raw_key(const struct fi_mr_map_raw& request) {
  if (request.key_size != sizeof *request.key) return -FI_EINVAL;
  std::memcpy(request.key, request.raw_key, request.key_size);
  return FI_SUCCESS;
}

}  // namespace stile::fabric
