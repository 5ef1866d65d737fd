#include "movers/cuda/packer.hpp"

#include <pthread.h>
#include <sys/prctl.h>

#include <bit>
#include <new>
#include <system_error>
#include <utility>

#include "movers/cuda/device_work.hpp"
#include "movers/cuda/messages.hpp"
#include "os/thread.hpp"

namespace stile::movers::cuda {
namespace {

class Packer {
 public:
  Packer(os::File socket, std::shared_ptr<CopyGate> gate, std::shared_ptr<Spares> spares)
      : socket_(std::move(socket)),
        gate_(std::move(gate)),
        loan_(std::move(spares), CopyGate::Side::lending) {
    places_.reserve(kMostSources);
  }

  void serve() {
    ::pthread_setname_np(::pthread_self(), "stile-packer");
    ::prctl(PR_SET_TIMERSLACK, 1000UL);
    gate_->watch(socket_.get());
    while (const std::size_t size = receive(socket_, request_)) {
      if (size == sizeof kClosing) gate_->hear_hang_up();
      const Answer answer = parse(size) && gate_->is_open() ? pack() : Answer();
      std::ignore = send(socket_, &answer, sizeof answer);
    }
    gate_->hear_hang_up();
  }

 private:
  [[nodiscard]] bool parse(std::size_t size) {
    constexpr std::size_t kHeadBytes = offsetof(Request, sources);
    if (size <= kHeadBytes || request_.device == 0 || request_.device > UINT8_MAX) return false;
    places_.clear();
    std::size_t room_bytes = kStepBytes;
    for (const auto& [address, size_bytes, stride] :
         std::span(request_.sources).first((size - kHeadBytes) / sizeof(Source))) {
      if (size_bytes > room_bytes || !Reference{address, 0, stride}.suits(size_bytes)) return false;
      room_bytes -= size_bytes;
      places_.push_back({std::bit_cast<std::byte*>(address), size_bytes, stride});
    }
    return true;
  }

  [[nodiscard]] Answer pack() try {
    DeviceWork& work = loan_.work();
    if (work.has_failed() || !work.use(static_cast<int>(request_.device) - 1)) return {};
    const DeviceWork::Buffer* const shared =
        request_.can_import != 0 ? work.exported_buffer() : nullptr;
    const DeviceWork::Address buffer = shared != nullptr ? shared->address : work.host_buffer();
    if (!work.copy(*gate_, places_, buffer, memory::Direction::to_host, Duration::max())) return {};
    if (shared != nullptr) return {.where = Answer::Where::device, .handle = shared->handle};
    return {.where = Answer::Where::host, .host_address = buffer};
  } catch (const std::bad_alloc&) {
    return {};
  }

  const os::File socket_;
  const std::shared_ptr<CopyGate> gate_;
  Spares::Loan loan_;
  Request request_;
  std::vector<Place> places_;
};

}  // namespace

void start_packer(os::File socket, std::shared_ptr<CopyGate> gate,
                  std::shared_ptr<Spares> spares) try {
  auto packer = std::make_shared<Packer>(std::move(socket), std::move(gate), std::move(spares));
  os::start_thread([packer = std::move(packer)] { packer->serve(); }).detach();
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the peer's pulls will fail.
}

}  // namespace stile::movers::cuda
