#include "atomics.hpp"

#include <algorithm>
#include <optional>

#include "rdm_endpoint.hpp"

namespace stile::fabric {
namespace {

/// libfabric's three families of calls, by the flags that fi_query_atomic() has for them.
enum class Family : std::uint64_t {
  update = 0,
  fetch = FI_FETCH_ATOMIC,
  compare = FI_COMPARE_ATOMIC
};

std::optional<AtomicOp> operation_for(Family family, fi_op op) {
  if ((family == Family::compare) != (op == FI_CSWAP)) return std::nullopt;
  switch (op) {
    case FI_SUM:
      return AtomicOp::add;
    case FI_BAND:
      return AtomicOp::bit_and;
    case FI_BOR:
      return AtomicOp::bit_or;
    case FI_BXOR:
      return AtomicOp::bit_xor;
    case FI_ATOMIC_WRITE:
      return AtomicOp::swap;
    case FI_CSWAP:
      return AtomicOp::compare_swap;
    case FI_ATOMIC_READ:  // Adds nothing. A get could see half of a word.
      return family == Family::fetch ? std::optional(AtomicOp::add) : std::nullopt;
    default:
      return std::nullopt;
  }
}

/// The one judge of what works, for the calls that ask and for those that do.
/// None of these operations cares about the sign.
std::optional<Atomic> translate(Family family, fi_datatype type, fi_op op) {
  const bool narrow = type == FI_INT32 || type == FI_UINT32;
  const bool wide = type == FI_INT64 || type == FI_UINT64;
  const std::optional<AtomicOp> operation = operation_for(family, op);
  if (!operation || !(narrow || wide)) return std::nullopt;
  return Atomic{.op = *operation,
                .width = narrow ? Width::bits32 : Width::bits64,
                .fetch = family != Family::update};
}

using Segments = std::span<const fi_ioc>;

/// Anything above kMaxAtomicWords if there are too many words or segments.
template <typename Segment>
std::size_t total_words(std::span<const Segment> segments) {
  if (segments.size() > kMaxSegments) return kMaxAtomicWords + 1;
  std::size_t total = 0;
  for (const Segment& segment : segments) total += std::min(segment.count, kMaxAtomicWords + 1);
  return total;
}

/// Steps through the words of a list of segments.
class LocalWords {
 public:
  LocalWords(Segments segments, Width width) : segment_(segments.data()), width_(width) {}

  void* next() {
    for (; done_ == segment_->count; ++segment_) done_ = 0;
    return static_cast<std::byte*>(segment_->addr) + done_++ * static_cast<std::size_t>(width_);
  }

 private:
  const fi_ioc* segment_;
  std::size_t done_ = 0;
  Width width_;
};

struct Buffers {
  Segments operands;
  Segments comparands{};
  Segments results{};
};

void add_parts(Operation& operation, const Atomic& atomic, const fi_msg_atomic& message,
               const Buffers& buffers) {
  const std::span remotes(message.rma_iov, message.rma_iov_count);
  const auto word = [&](const fi_rma_ioc& remote, std::size_t index, const Atomic& what) {
    const std::uint64_t bytes_on = index * static_cast<std::uint64_t>(atomic.width);
    return Part{.kind = Part::Kind::atomic,
                .remote = remote_address(remote.key, remote.addr, bytes_on),
                .atomic = what};
  };
  LocalWords operands(buffers.operands, atomic.width);
  LocalWords comparands(buffers.comparands, atomic.width);
  LocalWords results(buffers.results, atomic.width);
  operation.parts.reserve(total_words(remotes));
  for (const fi_rma_ioc& remote : remotes) {
    for (std::size_t i = 0; i < remote.count; ++i) {
      Part& part = operation.parts.emplace_back(word(remote, i, atomic));
      if (message.op != FI_ATOMIC_READ) part.operand = operands.next();
      if (message.op == FI_CSWAP) part.comparand = comparands.next();
      if (atomic.fetch) part.result = results.next();
    }
  }
  if (operation.parts.size() < 2) return;
  const Atomic add_nothing{.op = AtomicOp::add, .width = atomic.width, .fetch = atomic.fetch};
  for (const fi_rma_ioc& remote : remotes) {
    for (std::size_t i = 0; i < remote.count; ++i)
      operation.checks.push_back(word(remote, i, add_nothing));
  }
}

ssize_t post(fid_ep* endpoint, Family family, const fi_msg_atomic& message, const Buffers& buffers,
             std::uint64_t flags) {
  const std::optional<Atomic> atomic = translate(family, message.datatype, message.op);
  if (!atomic) return -FI_EOPNOTSUPP;
  const std::size_t words = total_words(std::span(message.rma_iov, message.rma_iov_count));
  if (words > kMaxAtomicWords) return -FI_EMSGSIZE;
  if ((message.op != FI_ATOMIC_READ && total_words(buffers.operands) != words) ||
      (family == Family::compare && total_words(buffers.comparands) != words) ||
      (atomic->fetch && total_words(buffers.results) != words)) {
    return -FI_EINVAL;
  }
  const std::uint64_t kind = FI_ATOMIC | (atomic->fetch ? FI_READ : FI_WRITE);
  return RdmEndpoint::from(endpoint).post(
      {message.addr, message.context, kind, flags},
      [&](Operation& operation) { add_parts(operation, *atomic, message, buffers); });
}

/// What the calls that take no message have in common.
struct Destination {
  fi_addr_t peer;
  std::uint64_t at;
  std::uint64_t key;
  fi_datatype type;
  fi_op op;
  void* context;
};

ssize_t post(fid_ep* endpoint, Family family, const Destination& to, const Buffers& buffers,
             std::optional<std::uint64_t> flags = {}) {
  const Segments counted = to.op == FI_ATOMIC_READ ? buffers.results : buffers.operands;
  const fi_rma_ioc remote{to.at, total_words(counted), to.key};
  const fi_msg_atomic message{.addr = to.peer,
                              .rma_iov = &remote,
                              .rma_iov_count = 1,
                              .datatype = to.type,
                              .op = to.op,
                              .context = to.context};
  return post(endpoint, family, message, buffers,
              flags.value_or(RdmEndpoint::from(endpoint).default_flags()));
}

ssize_t update_message(fid_ep* endpoint, const fi_msg_atomic* message,
                       std::uint64_t flags) noexcept {
  return post(endpoint, Family::update, *message, {{message->msg_iov, message->iov_count}}, flags);
}

ssize_t update_vector(fid_ep* endpoint, const fi_ioc* operands, void** /*descriptors*/,
                      std::size_t count, fi_addr_t peer, std::uint64_t at, std::uint64_t key,
                      fi_datatype type, fi_op op, void* context) noexcept {
  return post(endpoint, Family::update, Destination{peer, at, key, type, op, context},
              {{operands, count}});
}

ssize_t update_buffer(fid_ep* endpoint, const void* operand, std::size_t words,
                      void* /*descriptor*/, fi_addr_t peer, std::uint64_t at, std::uint64_t key,
                      fi_datatype type, fi_op op, void* context) noexcept {
  const fi_ioc operands{const_cast<void*>(operand), words};
  return update_vector(endpoint, &operands, nullptr, 1, peer, at, key, type, op, context);
}

ssize_t inject(fid_ep* endpoint, const void* operand, std::size_t words, fi_addr_t peer,
               std::uint64_t at, std::uint64_t key, fi_datatype type, fi_op op) noexcept {
  const fi_ioc operands{const_cast<void*>(operand), words};
  return post(endpoint, Family::update, Destination{peer, at, key, type, op, nullptr},
              {{&operands, 1}}, RdmEndpoint::from(endpoint).inject_flags());
}

ssize_t fetch_message(fid_ep* endpoint, const fi_msg_atomic* message, fi_ioc* results,
                      void** /*descriptors*/, std::size_t result_count,
                      std::uint64_t flags) noexcept {
  return post(endpoint, Family::fetch, *message,
              {{message->msg_iov, message->iov_count}, {}, {results, result_count}}, flags);
}

ssize_t fetch_vector(fid_ep* endpoint, const fi_ioc* operands, void** /*descriptors*/,
                     std::size_t count, fi_ioc* results, void** /*result_descriptors*/,
                     std::size_t result_count, fi_addr_t peer, std::uint64_t at, std::uint64_t key,
                     fi_datatype type, fi_op op, void* context) noexcept {
  return post(endpoint, Family::fetch, Destination{peer, at, key, type, op, context},
              {{operands, count}, {}, {results, result_count}});
}

ssize_t fetch_buffer(fid_ep* endpoint, const void* operand, std::size_t words, void* /*descriptor*/,
                     void* result, void* /*result_descriptor*/, fi_addr_t peer, std::uint64_t at,
                     std::uint64_t key, fi_datatype type, fi_op op, void* context) noexcept {
  const fi_ioc operands{const_cast<void*>(operand), words};
  const fi_ioc results{result, words};
  return post(endpoint, Family::fetch, Destination{peer, at, key, type, op, context},
              {{&operands, 1}, {}, {&results, 1}});
}

ssize_t compare_message(fid_ep* endpoint, const fi_msg_atomic* message, const fi_ioc* comparands,
                        void** /*descriptors*/, std::size_t comparand_count, fi_ioc* results,
                        void** /*result_descriptors*/, std::size_t result_count,
                        std::uint64_t flags) noexcept {
  const Buffers buffers{{message->msg_iov, message->iov_count},
                        {comparands, comparand_count},
                        {results, result_count}};
  return post(endpoint, Family::compare, *message, buffers, flags);
}

ssize_t compare_vector(fid_ep* endpoint, const fi_ioc* operands, void** /*descriptors*/,
                       std::size_t count, const fi_ioc* comparands,
                       void** /*comparand_descriptors*/, std::size_t comparand_count,
                       fi_ioc* results, void** /*result_descriptors*/, std::size_t result_count,
                       fi_addr_t peer, std::uint64_t at, std::uint64_t key, fi_datatype type,
                       fi_op op, void* context) noexcept {
  return post(endpoint, Family::compare, Destination{peer, at, key, type, op, context},
              {{operands, count}, {comparands, comparand_count}, {results, result_count}});
}

ssize_t compare_buffer(fid_ep* endpoint, const void* operand, std::size_t words,
                       void* /*descriptor*/, const void* comparand, void* /*comparand_descriptor*/,
                       void* result, void* /*result_descriptor*/, fi_addr_t peer, std::uint64_t at,
                       std::uint64_t key, fi_datatype type, fi_op op, void* context) noexcept {
  const fi_ioc operands{const_cast<void*>(operand), words};
  const fi_ioc comparands{const_cast<void*>(comparand), words};
  const fi_ioc results{result, words};
  return post(endpoint, Family::compare, Destination{peer, at, key, type, op, context},
              {{&operands, 1}, {&comparands, 1}, {&results, 1}});
}

template <Family Asked>
int valid(fid_ep* /*endpoint*/, fi_datatype type, fi_op op, std::size_t* words) noexcept {
  if (!translate(Asked, type, op)) return -FI_EOPNOTSUPP;
  if (words != nullptr) *words = kMaxAtomicWords;
  return FI_SUCCESS;
}

}  // namespace

fi_ops_atomic atomic_table{.size = sizeof atomic_table,
                           .write = update_buffer,
                           .writev = update_vector,
                           .writemsg = update_message,
                           .inject = inject,
                           .readwrite = fetch_buffer,
                           .readwritev = fetch_vector,
                           .readwritemsg = fetch_message,
                           .compwrite = compare_buffer,
                           .compwritev = compare_vector,
                           .compwritemsg = compare_message,
                           .writevalid = valid<Family::update>,
                           .readwritevalid = valid<Family::fetch>,
                           .compwritevalid = valid<Family::compare>};

int query_atomic(fid_domain* /*domain*/, fi_datatype type, fi_op op, fi_atomic_attr* attr,
                 std::uint64_t flags) noexcept {
  if (flags != 0 && flags != FI_FETCH_ATOMIC && flags != FI_COMPARE_ATOMIC) return -FI_EOPNOTSUPP;
  const std::optional<Atomic> atomic = translate(Family{flags}, type, op);
  if (!atomic) return -FI_EOPNOTSUPP;
  *attr = {.count = kMaxAtomicWords, .size = static_cast<std::size_t>(atomic->width)};
  return FI_SUCCESS;
}

}  // namespace stile::fabric
