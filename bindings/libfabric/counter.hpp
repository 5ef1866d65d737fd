// A libfabric counter of the operations that have succeeded, and of those that have failed.
#pragma once

#include <rdma/fi_eq.h>

#include "domain.hpp"
#include "outcome.hpp"

namespace stile::fabric {

class Counter final : public Object<Counter, fid_cntr, FI_CLASS_CNTR> {
 public:
  static int open(Domain& domain, const fi_cntr_attr& attr, fid_cntr** out, void* context);
  explicit Counter(Domain& domain);

  [[nodiscard]] Domain& domain() const { return *domain_; }

  // These need the domain's lock.

  /// `only_witness`: no queue tells of it.
  void record(const Outcome& outcome, bool only_witness);
  [[nodiscard]] bool has_unread_error() const { return errors_ != errors_read_; }

 private:
  std::uint64_t read();
  std::uint64_t read_errors();
  int add(std::uint64_t value);
  int add_errors(std::uint64_t value);
  int set(std::uint64_t value);
  int set_errors(std::uint64_t value);
  int await(std::uint64_t threshold, int timeout_ms);

  template <typename Change>
  int apply(Change change);

  Use<Domain> domain_;
  std::uint64_t successes_ = 0;
  std::uint64_t errors_ = 0;
  std::uint64_t errors_read_ = 0;
  std::uint64_t unseen_failures_ = 0;  // That the application can know of from no call so far.
};

}  // namespace stile::fabric
