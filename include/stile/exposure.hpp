// Memory that is pinned for a node's RDMA cards (docs/rdma.md).
#pragma once

#include <memory>
#include <utility>

#include "stile/process_local.hpp"

namespace stile {

namespace node {
struct Exposed;
}

/// From Node::expose(). The memory is pinned until this is destroyed, which may take as long as
/// pinning did. It may outlive its node. Operations that are under way then go on as bytes.
///
/// Until then the memory must stay mapped to the same pages: after an munmap() or MADV_DONTNEED, a
/// card would go on using the old ones.
class Exposure {
 public:
  /// Of nothing.
  Exposure() : Exposure(nullptr) {}
  explicit Exposure(std::shared_ptr<node::Exposed> exposed) : exposed_(std::move(exposed)) {}
  Exposure(Exposure&&) noexcept = default;
  Exposure& operator=(Exposure&&) noexcept = default;
  ~Exposure() = default;

 private:
  detail::ProcessLocal<node::Exposed> exposed_;
};

}  // namespace stile
