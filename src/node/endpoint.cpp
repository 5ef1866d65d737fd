#include "stile/endpoint.hpp"

#include <fmt/format.h>

#include "node/directory.hpp"
#include "node/outbound.hpp"

namespace stile {
namespace {

using Kind = node::Command::Kind;
using protocol::Request;
using protocol::wire::Opcode;

Request tagged(Request request, OptionalTag tag) {
  request.tagged = tag.has_value();
  request.tag = tag.value_or(Tag{}).value;
  return request;
}

Request put_request(const Put& put) {
  // Requests are shared with gets. Nothing writes through a put's pointer.
  return {.opcode = Opcode::put,
          .at = put.to,
          .length = put.from.size(),
          .local = const_cast<std::byte*>(put.from.data())};
}

Status submit(const detail::ProcessLocal<node::Outbound>& outbound, Kind kind,
              const Request& request, OptionalTag tag) {
  if (outbound.inherited()) return Birth::refusal();
  return outbound->submit(kind, tag.has_value(), 1,
                          [&](std::size_t) { return tagged(request, tag); });
}

}  // namespace

Endpoint::Endpoint(std::shared_ptr<node::Outbound> outbound, Birth birth)
    : outbound_(std::move(outbound), birth) {}

Endpoint& Endpoint::operator=(Endpoint&& other) noexcept {
  if (this != &other) {
    close();
    outbound_ = std::move(other.outbound_);
  }
  return *this;
}

Endpoint::~Endpoint() {
  close();
}

Status Endpoint::put(std::span<const std::byte> from, RemoteAddress to, OptionalTag tag) {
  return submit(outbound_, Kind::request, put_request({from, to}), tag);
}

Status Endpoint::put(std::span<const Put> puts, OptionalTag tag) {
  if (outbound_.inherited()) return Birth::refusal();
  if (puts.empty()) return tag ? flush(*tag) : Status();
  if (const std::size_t depth = outbound_->submissions().depth(); puts.size() > depth) {
    return fail(Errc::invalid_argument,
                fmt::format("a batch of {} puts can never fit a queue_depth of {}; split it",
                            puts.size(), depth));
  }
  return outbound_->submit(Kind::request, tag.has_value(), puts.size(), [&](std::size_t at) {
    Request request = put_request(puts[at]);
    request.batch_continues = at + 1 < puts.size();
    return request.batch_continues ? request : tagged(request, tag);
  });
}

Status Endpoint::get(std::span<std::byte> into, RemoteAddress from, OptionalTag tag) {
  return submit(outbound_, Kind::request,
                {.opcode = Opcode::get, .at = from, .length = into.size(), .local = into.data()},
                tag);
}

Status Endpoint::atomic(const Atomic& atomic, OptionalTag tag) {
  if (atomic.op > AtomicOp::bit_xor ||
      (atomic.width != Width::bits32 && atomic.width != Width::bits64)) {
    return fail(Errc::invalid_argument, "there is no such atomic operation or width");
  }
  if (atomic.fetch && !tag) {
    return fail(Errc::invalid_argument, "a fetching atomic needs a tag, to return its value under");
  }
  return submit(outbound_, Kind::request,
                {.opcode = atomic.fetch ? Opcode::fetch : Opcode::atomic,
                 .atomic = atomic.op,
                 .release = atomic.release,
                 .at = atomic.at,
                 .length = static_cast<std::uint64_t>(atomic.width),
                 .operand = atomic.operand,
                 .expected = atomic.expected},
                tag);
}

void Endpoint::fence() {
  outbound_->submissions().fence();
}

Status Endpoint::flush(Tag tag) {
  return submit(outbound_, Kind::flush, {}, tag);
}

Status Endpoint::ping(Tag tag) {
  return get({}, {node::Directory::kKey}, tag);
}

Status Endpoint::reset(OptionalTag tag) {
  return submit(outbound_, Kind::reset, {}, tag);
}

std::optional<Error> Endpoint::error() const {
  if (outbound_.inherited()) return Birth::refusal().value();
  return outbound_->submissions().error();
}

const Address& Endpoint::peer() const {
  return outbound_->peer();
}

void Endpoint::close() {
  if (outbound_.usable()) outbound_->close();
}

}  // namespace stile
