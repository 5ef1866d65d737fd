// An application's side of libfabric: the objects that it opens, through libfabric's API alone.
#pragma once

#include <rdma/fi_atomic.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>
#include <rdma/fi_rma.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "support/checks.hpp"

namespace stile::test {

inline constexpr int kPatienceMs = std::chrono::milliseconds(kPatience).count();

/// Throws unless `status` is a success.
void ok(ssize_t status, const char* file = __builtin_FILE(), int line = __builtin_LINE());

/// Makes a call again for as long as it says -FI_EAGAIN, as an application must.
[[nodiscard]] ssize_t retry(const auto& call) {
  ssize_t status = 0;
  await("the call is accepted or refused", [&] { return (status = call()) != -FI_EAGAIN; });
  return status;
}

struct Close {
  void operator()(auto* object) const { ok(fi_close(&object->fid)); }
  void operator()(fi_info* info) const { fi_freeinfo(info); }
};
template <typename T>
using Owned = std::unique_ptr<T, Close>;

using Name = std::array<std::uint8_t, FI_NAME_MAX>;

/// What an application that the provider suits would ask for.
[[nodiscard]] Owned<fi_info> usual_hints();
/// Null if the provider turns the hints down.
[[nodiscard]] Owned<fi_info> get_info(const fi_info* hints, std::uint32_t version = fi_version());

/// A context that is only a number.
[[nodiscard]] inline void* context(std::uintptr_t number) {
  return reinterpret_cast<void*>(number);
}

struct Entry {
  void* context = nullptr;
  std::uint64_t flags = 0;
  int error = 0;
  std::string message{};
};

struct Port {
  struct Options {
    int mr_mode = FI_MR_PROV_KEY;
    std::uint64_t op_flags = 0;
    std::uint64_t queue_flags = FI_TRANSMIT | FI_RECV;  ///< 0 leaves the queue unbound.
    std::size_t queue_size = 0;
  };

  Port() : Port(Options{}) {}
  explicit Port(const Options& options);

  [[nodiscard]] fid_ep* ep() const { return endpoint.get(); }
  [[nodiscard]] Name name() const;
  [[nodiscard]] fi_addr_t insert(const Name& name) const;
  [[nodiscard]] Owned<fid_mr> expose(std::span<std::byte> memory, std::uint64_t access) const;
  [[nodiscard]] Owned<fid_cq> open_queue(fi_cq_attr attr) const;
  [[nodiscard]] Owned<fid_cntr> open_counter() const;
  /// Neither bound nor enabled.
  [[nodiscard]] Owned<fid_ep> open_endpoint() const;

  /// Waits for an entry of either kind.
  [[nodiscard]] Entry next() const;
  /// Checks what a call returned, waits for the next entry, and gives its error.
  [[nodiscard]] int outcome(ssize_t posted) const;
  [[nodiscard]] bool queue_is_empty() const;

  Owned<fi_info> info;
  Owned<fid_fabric> fabric;
  Owned<fid_domain> domain;
  Owned<fid_av> addresses;
  Owned<fid_cq> queue;
  Owned<fid_cntr> reads;
  Owned<fid_cntr> writes;
  Owned<fid_ep> endpoint;
};

}  // namespace stile::test
