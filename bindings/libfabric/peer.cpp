#include "peer.hpp"

#include <bit>
#include <cstdlib>
#include <cstring>

namespace stile::fabric {
namespace {

void store(std::uint64_t value, Width width, void* into) {
  const auto low = static_cast<std::uint32_t>(value);
  if (width == Width::bits32) {
    std::memcpy(into, &low, sizeof low);
  } else {
    std::memcpy(into, &value, sizeof value);
  }
}

// With the provider's own bounds, Stile has no reason to refuse a flush or a reset.
void insist(const Status& status) {
  if (status) return;
  warn(status.error().message());
  std::abort();
}

}  // namespace

void Audience::tell(const Outcome& outcome) const {
  if (queue) queue->record(outcome);
  const Use<Counter>& counter = (outcome.flags & FI_READ) != 0 ? reads : writes;
  if (counter) counter->record(outcome);
}

bool Audience::has_unread_error() const {
  if (queue) return queue->has_unread_error();
  return (reads && reads->has_unread_error()) || (writes && writes->has_unread_error());
}

Peer::Peer(Domain& domain, const Address& address, const Audience& audience)
    : progress_(domain.progress()),
      audience_(audience),
      endpoint_(domain.node().connect(address, progress_.completions())) {}

Peer::~Peer() {
  endpoint_.close();
  progress_.collect();  // No tag may point here afterwards.
}

void Peer::reset() {
  insist(endpoint_.reset());
  failed_ = false;
}

Tag Peer::tag() {
  return {std::bit_cast<std::uint64_t>(this)};
}

void Peer::begin(const Outcome& outcome, bool fenced) {
  if (fenced) endpoint_.fence();
  operations_.push_back({outcome});
}

void Peer::put(std::span<const std::byte> from, RemoteAddress to, bool copy) {
  Part part;
  if (copy) {
    part.copy.assign(from.begin(), from.end());
    from = part.copy;  // Moving the part leaves these bytes where they are.
  }
  track(endpoint_.put(from, to, tag()), std::move(part));
}

void Peer::get(std::span<std::byte> into, RemoteAddress from) {
  track(endpoint_.get(into, from, tag()), {});
}

void Peer::atomic(const Atomic& atomic, void* result) {
  track(endpoint_.atomic(atomic, tag()), {.result = result, .width = atomic.width});
}

void Peer::track(const Status& issued, Part part) {
  if (!issued) {
    operations_.back().refused = true;
    return;
  }
  ++operations_.back().parts;
  parts_.push_back(std::move(part));
  progress_.expect_completion();
}

// A flush is accepted even after an error, and then completes with one. So it stands in
// for parts that were refused, and the error entry comes in its proper turn.
void Peer::end() {
  if (operations_.back().parts > 0 && !operations_.back().refused) return;
  insist(endpoint_.flush(tag()));
  track({}, {});
}

void Peer::complete(const Completion& completion) {
  Operation& operation = operations_.front();
  const Part& part = parts_.front();
  if (completion.ok()) {
    if (part.result != nullptr) store(completion.value, part.width, part.result);
  } else if (!operation.outcome.error) {
    operation.outcome.error = explain(completion.code);
  }
  parts_.pop_front();
  if (--operation.parts > 0) return;

  if (operation.outcome.error) failed_ = true;
  audience_.tell(operation.outcome);
  operations_.pop_front();
}

Error Peer::explain(Errc code) const {
  const std::optional<Error> stuck = endpoint_.error();
  return stuck && stuck->code() == code ? *stuck : Error(code);
}

}  // namespace stile::fabric
