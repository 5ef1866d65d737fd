// The target's GPU and its copier. It makes landings late, a piece at a time and in any order, and
// has so few buffers that they run out.
#pragma once

#include <memory>
#include <vector>

#include "protocol/landings.hpp"
#include "sim/ledger.hpp"
#include "sim/task.hpp"

namespace stile::sim {

class Device final : public Task, public protocol::Device {
 public:
  class Owner : public protocol::BootClock {
   public:
    virtual void landed(std::size_t origin, protocol::Landing& landing, Errc outcome) = 0;
    virtual Memory& its_memory() = 0;
    virtual void buffer_freed() = 0;

   protected:
    ~Owner() = default;
  };

  Device(World& world, Process& process, Owner& owner) : Task(world, process), owner_(owner) {}

  /// Null if all are taken.
  [[nodiscard]] std::unique_ptr<protocol::LandingBuffer> take_buffer();
  void submit(std::size_t origin, Ledger& ledger, protocol::Landing& landing);
  [[nodiscard]] bool is_idle() const { return jobs_.empty(); }
  /// The run is over, and buffers that come back wake nobody.
  void switch_off() { refused_ = false; }

 private:
  class Buffer;
  struct Step {
    protocol::Landing::Piece piece;
    std::byte* in_buffer = nullptr;
  };
  struct Job {
    std::size_t origin = 0;
    Ledger* ledger = nullptr;
    protocol::Landing* landing = nullptr;
    std::vector<Step> steps;  // Those that are left.
    bool begun = false;
  };

  Routine run() override;
  [[nodiscard]] Duration draw_latency();
  void advance(std::size_t index);
  void end(std::size_t index, Errc outcome);

  Owner& owner_;
  std::vector<Job> jobs_;
  std::vector<std::vector<std::byte>> buffers_;
  std::vector<MutableBytes> free_;
  bool refused_ = false;
  bool freed_ = false;
};

}  // namespace stile::sim
