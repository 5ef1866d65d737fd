#include "stile/weights.hpp"

#include <fmt/core.h>

#include "weights/engine.hpp"

namespace stile {
namespace {

using weights::Engine;
using weights::Record;

Result<std::shared_ptr<Record>> add(const detail::ProcessLocal<Engine>& engine,
                                    std::string_view name, std::uint64_t version,
                                    std::span<const FetchedTensor> tensors,
                                    std::span<const TensorType> types,
                                    std::span<const Address> seeds, Duration timeout) {
  if (engine.inherited()) return Birth::refusal();
  if (!engine.usable()) return fail(Errc::closed);
  if (name.empty() || name.size() > Weights::kMaxNameBytes) {
    return fail(Errc::invalid_argument, fmt::format("a name of weights has 1 to {} bytes, not {}",
                                                    Weights::kMaxNameBytes, name.size()));
  }
  return weights::Layout::make(tensors, types, !seeds.empty())
      .and_then([&](weights::Layout layout) {
        return engine->add(
            {std::string(name), version, std::move(layout), {seeds.begin(), seeds.end()}, timeout});
      });
}

Status close_record(const detail::ProcessLocal<Record>& record) {
  if (record.inherited()) return {};
  if (const auto engine = record->engine.lock()) engine->close(*record);
  return record->closing;
}

}  // namespace

Offer::Offer(std::shared_ptr<Record> record) : record_(std::move(record)) {}

Status Offer::close() const {
  return close_record(record_);
}

bool Offer::is_closed() const {
  return record_.inherited() || record_->is_closed;
}

Fetch::Fetch(std::shared_ptr<Record> record) : record_(std::move(record)) {}

bool Fetch::done() const {
  return record_.inherited() || record_->is_done;
}

Status Fetch::wait(std::chrono::nanoseconds timeout) const {
  if (record_.inherited()) return Birth::refusal();
  // It rings once, after it is done.
  const std::uint32_t seen = record_->doorbell.rings();
  if (!done() && timeout.count() > 0) record_->doorbell.wait(seen, timeout);
  return done() ? record_->outcome : fail(Errc::try_again, "the fetch is not done yet");
}

std::uint64_t Fetch::landed_bytes() const {
  return record_->landed_bytes;
}

std::uint64_t Fetch::total_bytes() const {
  return record_->total_bytes;
}

std::optional<Address> Fetch::source() const {
  if (record_.inherited()) return std::nullopt;
  const std::lock_guard lock(record_->mutex);
  return record_->source;
}

void Fetch::cancel() const {
  if (done()) return;
  if (const auto engine = record_->engine.lock()) engine->cancel(*record_);
}

Status Fetch::close() const {
  return close_record(record_);
}

bool Fetch::is_closed() const {
  return record_.inherited() || record_->is_closed;
}

Weights::Weights(std::shared_ptr<Engine> engine) : engine_(std::move(engine)) {}

Result<Weights> Weights::open(Node& node, Doorbell* doorbell) {
  auto engine = std::make_shared<Engine>(node, doorbell);
  return engine->start().map([&] { return Weights(std::move(engine)); });
}

Weights& Weights::operator=(Weights&& other) noexcept {
  if (this != &other) {
    close();
    engine_ = std::move(other.engine_);
  }
  return *this;
}

Weights::~Weights() {
  close();
}

Result<Offer> Weights::offer(std::string_view name, std::span<const OfferedTensor> tensors,
                             std::uint64_t version) {
  return offer_typed(name, tensors, {}, version);
}

Result<Offer> Weights::offer_typed(std::string_view name, std::span<const OfferedTensor> tensors,
                                   std::span<const TensorType> types, std::uint64_t version) {
  std::vector<FetchedTensor> unwritten;
  unwritten.reserve(tensors.size());
  for (const auto& [tensor, memory] : tensors)
    unwritten.push_back({tensor, {const_cast<std::byte*>(memory.data()), memory.size()}});
  return add(engine_, name, version, unwritten, types, {}, {})
      .map([](std::shared_ptr<Record> record) { return Offer(std::move(record)); });
}

Result<Fetch> Weights::fetch(std::string_view name, std::span<const Address> seeds,
                             std::span<const FetchedTensor> into, std::uint64_t version,
                             const FetchOptions& options) {
  return fetch_typed(name, seeds, into, {}, version, options);
}

Result<Fetch> Weights::fetch_typed(std::string_view name, std::span<const Address> seeds,
                                   std::span<const FetchedTensor> into,
                                   std::span<const TensorType> types, std::uint64_t version,
                                   const FetchOptions& options) {
  if (seeds.empty() || seeds.size() > kMaxSeeds) {
    return fail(Errc::invalid_argument,
                fmt::format("a fetch takes 1 to {} seeds, not {}", kMaxSeeds, seeds.size()));
  }
  for (const Address& seed : seeds)
    if (const Status valid = seed.validate(); !valid) return tl::unexpected(valid.error());
  if (options.timeout.count() <= 0)
    return fail(Errc::invalid_argument, "a fetch's timeout must be above zero");
  return add(engine_, name, version, into, types, seeds, options.timeout)
      .map([](std::shared_ptr<Record> record) { return Fetch(std::move(record)); });
}

void Weights::close() {
  if (engine_.usable()) engine_->close();
}

}  // namespace stile
