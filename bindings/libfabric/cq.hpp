// A libfabric completion queue. Successes and errors wait in one line, so an
// application cannot read past an error.
#pragma once

#include <rdma/fi_eq.h>

#include <array>
#include <list>

#include "domain.hpp"
#include "info.hpp"
#include "outcome.hpp"

namespace stile::fabric {

class Cq final : public Object<Cq, fid_cq, FI_CLASS_CQ> {
 public:
  static int open(Domain& domain, fi_cq_attr& attr, fid_cq** out, void* context);
  Cq(Domain& domain, const fi_cq_attr& attr);

  [[nodiscard]] Domain& domain() const { return *domain_; }

  // These need the domain's lock.

  /// Never loses an entry, however full the queue: fullness only stops new operations.
  void record(std::list<Outcome>& outcome);
  [[nodiscard]] bool has_room() const { return entries_.size() < capacity_; }
  [[nodiscard]] bool has_unread_error() const { return errors_ > 0; }

 private:
  ssize_t read(void* into, std::size_t count);
  ssize_t read_from(void* into, std::size_t count, fi_addr_t* sources);
  ssize_t await(void* into, std::size_t count, const void* condition, int timeout_ms);
  ssize_t await_from(void* into, std::size_t count, fi_addr_t* sources, const void* condition,
                     int timeout_ms);
  ssize_t read_error(fi_cq_err_entry* into, std::uint64_t flags);
  int signal();
  ssize_t take(void* into, std::size_t count);

  Use<Domain> domain_;
  std::size_t entry_bytes_;
  std::size_t capacity_;
  std::list<Outcome> entries_;
  std::size_t errors_ = 0;
  std::array<char, kMaxErrorBytes> last_message_{};  // Lent to a caller who brings no buffer.

  // A signal ends every wait that is under way. One that finds none ends a later one.
  std::uint64_t signals_ = 0;  // That have found a wait.
  std::size_t waits_ = 0;      // Begun since the last of those.
  std::uint64_t unused_signals_ = 0;
};

}  // namespace stile::fabric
