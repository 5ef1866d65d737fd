#include "operation.hpp"

#include <rdma/fabric.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace stile::fabric {
namespace {

template <typename Word>
Word load(const void* from) {
  Word word = 0;
  std::memcpy(&word, from, sizeof word);
  return word;
}

std::uint64_t load(const void* from, Width width) {
  return width == Width::bits32 ? load<std::uint32_t>(from) : load<std::uint64_t>(from);
}

}  // namespace

void Part::load_operands() {
  if (operand != nullptr) atomic.operand = load(std::exchange(operand, nullptr), atomic.width);
  if (comparand != nullptr) atomic.expected = load(std::exchange(comparand, nullptr), atomic.width);
}

void Part::store_result(std::uint64_t value) const {
  if (kind != Kind::atomic || result == nullptr) return;
  const auto low = static_cast<std::uint32_t>(value);
  if (atomic.width == Width::bits32) {
    std::memcpy(result, &low, sizeof low);
  } else {
    std::memcpy(result, &value, sizeof value);
  }
}

Status Part::issue(Endpoint& endpoint, Tag tag) {
  if (checked_bytes > 0)
    return endpoint.check(kind == Kind::put ? Rights::write : Rights::read, remote, checked_bytes,
                          tag);
  switch (kind) {
    case Kind::put:
      return endpoint.put(local, remote, tag);
    case Kind::get:
      return endpoint.get(local, remote, tag);
    case Kind::atomic:
      load_operands();
      atomic.at = remote;
      return endpoint.atomic(atomic, tag);
    case Kind::ping:
      break;
  }
  return endpoint.ping(tag);
}

void Operation::deliver() const {
  for (const Part& part : parts) {
    if (part.kind != Part::Kind::get || part.result == nullptr) return;
    std::memcpy(part.result, part.copy.data(), part.copy.size());
  }
}

bool Operation::reads() const {
  return (outcome.front().flags & FI_READ) != 0;
}

bool is_rejection(Errc code) {
  return code == Errc::bad_key || code == Errc::out_of_bounds || code == Errc::misaligned ||
         code == Errc::access_denied;
}

RemoteAddress remote_address(std::uint64_t key, std::uint64_t start, std::uint64_t bytes_on) {
  // The lowest keys are those of every node's own regions. Zero is nobody's.
  if (RegionKey{key} <= kNodeClock.key) key = 0;
  return {RegionKey{key}, start + std::min(bytes_on, UINT64_MAX - start)};
}

}  // namespace stile::fabric
