#include "sim/device.hpp"

#include <algorithm>
#include <utility>

#include "sim/shortage.hpp"

namespace stile::sim {
namespace {

using protocol::Landing;

constexpr std::byte kScribble{0xdd};

void tell_of_puts(Ledger& ledger, void (Ledger::*tell)(protocol::Range), const Landing& landing) {
  if (landing.way != Landing::Way::to_device) return;
  for (const Landing::Piece& put : landing.pieces) (ledger.*tell)({put.sequence, put.sequence + 1});
}

}  // namespace

class Device::Buffer final : public protocol::LandingBuffer {
 public:
  explicit Buffer(Device& device) : device_(device) {
    bytes = device.free_.back();
    device.free_.pop_back();
    ++device.world_.device_work;
  }
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;

  // Whoever has it next makes use of it.
  ~Buffer() override {
    std::ranges::fill(bytes, kScribble);
    device_.free_.push_back(bytes);
    --device_.world_.device_work;
    if (!std::exchange(device_.refused_, false)) return;
    if (!std::exchange(device_.freed_, true)) ++device_.world_.device_work;
    Shortage::exempt([&] { device_.wake(); });
  }

 private:
  Device& device_;
};

std::unique_ptr<protocol::LandingBuffer> Device::take_buffer() {
  const Scenario& scenario = world_.scenario;
  if (free_.empty() && buffers_.size() < scenario.device_buffers) {
    Shortage::exempt([&] {
      free_.reserve(scenario.device_buffers);
      free_.emplace_back(buffers_.emplace_back(scenario.device_buffer_bytes));
    });
  }
  refused_ |= free_.empty();
  return free_.empty() ? nullptr : std::make_unique<Buffer>(*this);
}

void Device::submit(std::size_t origin, Ledger& ledger, Landing& landing) {
  Job& job = jobs_.emplace_back(Job{origin, &ledger, &landing});
  std::byte* at = landing.buffer->bytes.data();
  for (const Landing::Piece& piece : landing.pieces) {
    job.steps.push_back({piece, std::exchange(at, at + piece.place.size())});
  }
  // The target can no longer say that they have changed nothing, though no copy has begun.
  tell_of_puts(ledger, &Ledger::exposed, landing);
  tell_of_puts(ledger, &Ledger::withdrawn, landing);
  wake();
}

Routine Device::run() {
  for (;;) {
    if (std::exchange(freed_, false)) {
      --world_.device_work;
      owner_.buffer_freed();
    }
    if (jobs_.empty()) {
      co_await sleep();
      continue;
    }
    co_await delay(draw_latency());
    co_await preemption();
    std::size_t left = 0;
    for (const Job& job : jobs_) left += job.steps.size() + 2;
    for (auto steps = world_.random.spread(1, left); steps > 0 && !jobs_.empty(); --steps)
      advance(world_.random.below(jobs_.size()));
  }
}

Duration Device::draw_latency() {
  if (!world_.faults_allowed || !world_.random.one_in(4 * world_.scenario.slow_page_odds))
    return world_.random.spread(1us, 100us);
  const Duration span = world_.random.spread(1s, 5s);
  world_.trace("the device stalls for {} ms", span / 1ms);
  world_.impair(span);
  return span;
}

void Device::advance(std::size_t index) {
  Job& job = jobs_[index];
  const Landing& landing = *job.landing;
  if (!std::exchange(job.begun, true)) {
    if (owner_.boot_time() >= landing.expires) return end(index, Errc::try_again);
    return tell_of_puts(*job.ledger, &Ledger::exposed, landing);
  }
  if (job.steps.empty()) return end(index, Errc::ok);

  std::swap(job.steps[world_.random.below(job.steps.size())], job.steps.back());
  const auto [piece, in_buffer] = job.steps.back();
  job.steps.pop_back();
  piece.place.for_each_slice(0, [&, sequence = piece.sequence, start = in_buffer](
                                    MutableBytes slice, std::size_t position) {
    if (landing.way == Landing::Way::to_device) {
      std::copy_n(start + position, slice.size(), slice.begin());
    } else {
      std::ranges::copy(slice, start + position);
    }
    job.ledger->touched(owner_.its_memory(), sequence, slice);
  });
}

void Device::end(std::size_t index, Errc outcome) {
  const Job job = std::move(jobs_[index]);
  jobs_.erase(jobs_.begin() + static_cast<std::ptrdiff_t>(index));
  world_.trace("origin {} #{}'s landing ends: {}", job.origin,
               protocol::raw(job.landing->pieces.front().sequence), name(outcome));
  tell_of_puts(*job.ledger, &Ledger::withdrawn, *job.landing);
  owner_.landed(job.origin, *job.landing, outcome);
}

}  // namespace stile::sim
