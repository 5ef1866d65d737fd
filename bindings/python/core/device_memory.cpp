// Memory on a GPU. A copy that a hung device was given cannot be recalled, so the tensor that it
// names must not go back to its allocator, whichever way Stile comes to let go of it.
#include <algorithm>
#include <list>

#include "failure.hpp"
#include "interpreter.hpp"
#include "memory.hpp"
#include "stile/device.hpp"

namespace stile::python {
namespace {

struct Loan {
  int device;
  DeviceWatch watch;
  std::shared_ptr<const void> owner;
};
using Loans = std::list<Loan>;

/// Under the interpreter's lock, and never destroyed.
Loans& kept_back() {
  static Loans& loans = *new Loans;
  return loans;
}

void end_loan(Loans* just_one) {
  const std::unique_ptr<Loans> loan(just_one);
  if (!loan->front().watch.may_still_be_copying()) return;
  const bool is_news = std::ranges::count(kept_back(), loan->front().device, &Loan::device) == 0;
  kept_back().splice(kept_back().end(), *loan);
  if (!is_news) return;
  park_if_exiting([] {
    PySys_WriteStderr(
        "stile: a GPU has failed or hung, and may yet finish a copy; the buffers "
        "that it was lent stay allocated until it has\n");
  });
}

void free_what_is_safe() {
  Loans safe;  // Freeing them can run any Python code, so the list is left alone by then.
  for (auto next = kept_back().begin(); next != kept_back().end();) {
    const auto loan = next++;
    if (!loan->watch.may_still_be_copying()) safe.splice(safe.end(), kept_back(), loan);
  }
}

}  // namespace

// A pool may have thousands of mappings, and a call use one page. Whatever is used is checked then,
// so the whole is looked at only to say what is wrong with it.
Memory Memory::located() const {
  const std::size_t one = std::min<std::size_t>(bytes.size(), 1);
  auto found = device_of(bytes.first(one));
  if (found && *found && device_of(bytes.last(one)).value_or(std::nullopt) != *found)
    found = device_of(bytes);
  if (!found) throw Failure(found.error());
  const std::optional<int> ordinal = *found;
  if (!ordinal) return *this;
  free_what_is_safe();
  const std::shared_ptr<Loans> loan(new Loans{{*ordinal, DeviceWatch(*ordinal), owner}}, end_loan);
  return {bytes, read_only, loan, ordinal};
}

}  // namespace stile::python
