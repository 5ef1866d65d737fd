#include "counter.hpp"

#include "info.hpp"

namespace stile::fabric {

int Counter::open(Domain& domain, const fi_cntr_attr& attr, fid_cntr** out, void* context) {
  if (attr.events != FI_CNTR_EVENTS_COMP || !is_private(attr.wait_obj) || attr.flags != 0) {
    return -FI_ENOSYS;
  }
  return create(out, context, domain);
}

Counter::Counter(Domain& domain) : domain_(domain) {
  static fi_ops_cntr table{.size = sizeof table,
                           .read = kCall<&Counter::read>,
                           .readerr = kCall<&Counter::read_errors>,
                           .add = kCall<&Counter::add>,
                           .set = kCall<&Counter::set>,
                           .wait = kCall<&Counter::await>,
                           .adderr = kCall<&Counter::add_errors>,
                           .seterr = kCall<&Counter::set_errors>};
  ops = &table;
}

void Counter::record(const Outcome& outcome, bool only_witness) {
  ++(outcome.error ? errors_ : successes_);
  if (outcome.error && only_witness) ++unseen_failures_;
}

std::uint64_t Counter::read() {
  const auto held = domain_->progress().lock();
  domain_->progress().collect();
  return successes_;
}

std::uint64_t Counter::read_errors() {
  const auto held = domain_->progress().lock();
  domain_->progress().collect();
  unseen_failures_ = 0;
  return errors_read_ = errors_;
}

// What has completed by now counts as before the change.
template <typename Change>
int Counter::apply(Change change) {
  const auto held = domain_->progress().lock();
  domain_->progress().collect();
  change();
  domain_->progress().wake();
  return FI_SUCCESS;
}

int Counter::add(std::uint64_t value) {
  return apply([&] { successes_ += value; });
}

int Counter::add_errors(std::uint64_t value) {
  return apply([&] { errors_ += value; });
}

int Counter::set(std::uint64_t value) {
  return apply([&] { successes_ = value; });
}

// A failure that nothing has told of counts as after the change, or it would be lost.
int Counter::set_errors(std::uint64_t value) {
  return apply([&] {
    errors_ = value + unseen_failures_;
    // Clearing the errors is not a new one.
    if (value == 0 || unseen_failures_ > 0) errors_read_ = value;
  });
}

// An error that came before the call ends it too: otherwise the caller would wait
// for ever, for a success that has already failed.
int Counter::await(std::uint64_t threshold, int timeout_ms) {
  int result = -FI_ETIMEDOUT;
  std::optional<std::uint64_t> errors_known;  // Another thread may read the error first.
  (void)domain_->progress().wait(timeout_ms, [&] {
    if (!errors_known) errors_known = errors_read_;
    if (errors_ != *errors_known) result = -FI_EAVAIL;
    if (successes_ >= threshold) result = FI_SUCCESS;
    if (result == -FI_EAVAIL) unseen_failures_ = 0;
    return result != -FI_ETIMEDOUT;
  });
  return result;
}

}  // namespace stile::fabric
