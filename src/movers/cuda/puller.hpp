// The receiver's half: a thread that asks the peer's packer for bytes, and copies them to a device.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "movers/cuda/messages.hpp"
#include "movers/cuda/spares.hpp"

namespace stile::movers::cuda {

/// Reads of up to kStepBytes in all, whose sources are on one device or the host, as are their
/// destinations. The key of a source on a device is its Place::device.
struct Step {
  std::vector<Read> reads;
  Duration expires{};

  [[nodiscard]] bool is_from_a_device() const {
    return static_cast<std::uint32_t>(reads.front().from.key) != 0;
  }
};

/// It must be held by a shared_ptr. Only close() may overlap with other calls.
class Puller : public std::enable_shared_from_this<Puller> {
 public:
  enum class Outcome : std::uint8_t {
    landed,  ///< Or it has no step.
    under_way,
    on_peers_host,  ///< The step's sources are now that host's, and have to be read from there.
    failed,
  };

  /// Its thread starts with the first step.
  Puller(std::shared_ptr<CopyGate> gate, std::shared_ptr<Spares> spares)
      : gate_(std::move(gate)), loan_(std::move(spares), CopyGate::Side::pulling) {}

  void attach(os::File socket);
  /// Before the gate closes. The thread gives up the peer's buffer, and only then hangs up.
  void close() noexcept;

  // Not while a step is under way.
  [[nodiscard]] Step& step() { return step_; }
  [[nodiscard]] MutableBytes host_buffer() { return loan_.work().host_bytes(); }
  /// If the step's sources are the host's, their bytes must be in host_buffer(), back to back.
  void begin();

  /// Each but `under_way` is given once.
  [[nodiscard]] Outcome take_outcome();

 private:
  void serve(DeviceWork& work);
  [[nodiscard]] Outcome carry_out(DeviceWork& work);
  [[nodiscard]] Answer ask(bool can_import);
  [[nodiscard]] Outcome land(DeviceWork& work, DeviceWork::Address buffer);

  const std::shared_ptr<CopyGate> gate_;
  Spares::Loan loan_;
  Step step_;

  std::mutex mutex_;
  std::condition_variable changed_;
  os::File socket_;
  Outcome outcome_ = Outcome::landed;
  bool has_thread_ = false;
  bool is_closed_ = false;

  // The thread's.
  bool can_import_ = true;
  Request request_;
  std::vector<Place> places_;
};

}  // namespace stile::movers::cuda
