// The stand-in's state. One lock guards all of it, and one thread does all its devices' work.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <thread>

#include "stand_in.hpp"

namespace stile::test::stand_in {

using Address = unsigned long long;
using Clock = std::chrono::steady_clock;

inline constexpr int kOk = 0;
inline constexpr int kInvalidValue = 1;
inline constexpr int kOutOfMemory = 2;
inline constexpr int kNotInitialized = 3;
inline constexpr int kInvalidDevice = 101;
inline constexpr int kInvalidContext = 201;
inline constexpr int kInvalidHandle = 400;
inline constexpr int kNotReady = 600;
inline constexpr int kIllegalAddress = 700;
inline constexpr int kNotSupported = 801;
inline constexpr int kForbiddenInCapture = 900;
inline constexpr int kCaptureSpoilt = 901;
inline constexpr int kCapturedEvent = 907;

/// Also its primary context.
struct Device {
  int ordinal = 0;
  Health health = Health::sound;
  bool pins = true;
  bool uses_host_addresses = true;
  bool imports = true;
  Usage usage;
  unsigned flags = 0;
  struct Stream* legacy_stream = nullptr;
};

struct Step {
  Clock::time_point due;
  std::function<bool()> run;  // False if it must wait.
  Address host = 0;           // Where it reads or writes the host's memory.
};

struct Stream {
  Device* device = nullptr;
  std::deque<Step> steps;
  bool capturing = false;
  bool spoilt = false;
  bool destroyed = false;
};

struct Event {
  Device* device = nullptr;
  // Each recording makes a new one, so one that was never recorded has fired.
  std::shared_ptr<bool> fired = std::make_shared<bool>(true);
  Stream* captured_in = nullptr;
  bool destroyed = false;
};

/// Of a device's memory, or of the host's that is pinned.
struct Mapping {
  Device* device = nullptr;
  Address start = 0;
  std::size_t size = 0;
  Address allocation = 0;
  std::size_t allocation_size = 0;
  std::vector<std::byte> contents;  // A device's,
  std::byte* lent = nullptr;        // unless a test keeps them itself.
  // For each piece of those, when the copy that last wrote there was given to the driver.
  std::int64_t* stamps = nullptr;
  std::size_t stamped_bytes = 0;
  bool is_from_mem_map = false;
  bool syncs_memops = false;
  int shared_file = -1;  // Which has the contents, if it has been exported or imported.

  [[nodiscard]] bool is_host() const { return contents.empty() && lent == nullptr; }
  [[nodiscard]] std::byte* bytes_at(Address address);
};

struct Machine {
  /// Only shut_down() destroys it: a thread may be stuck in a call when the process ends.
  static Machine& get();

  [[nodiscard]] Mapping* mapping_at(Address address);
  [[nodiscard]] Address allocate(Device& device, std::string_view layout, std::size_t piece_bytes);
  void enqueue(Stream& stream, std::function<bool()> run, Address host = 0);
  void work();

  std::thread worker;
  bool is_stopping = false;
  std::mutex mutex;
  std::condition_variable changed;
  std::minstd_rand random;
  bool initialized = false;
  std::deque<Device> devices;
  std::deque<Stream> streams;
  std::deque<Event> events;
  std::map<Address, Mapping> mappings;
  std::vector<std::string> misuses;
};

struct ThisThread {
  static ThisThread& get();

  Device* context = nullptr;
  int capture_mode = 0;  // Global.
};

/// Holds the lock for one of the driver's calls, and says whether the call must fail.
class Call {
 public:
  /// Each includes those before it.
  enum class Needs : std::uint8_t { nothing, init, context, no_capture };

  explicit Call(Needs needs = Needs::nothing);
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call() { machine.changed.notify_all(); }

  /// Checks a stream or an event too.
  template <typename Handle>
  Call(Needs needs, const Handle* handle) : Call(needs) {
    if (error != kOk) return;
    if (handle == nullptr || handle->destroyed) {
      machine.misuses.emplace_back("the default stream, or a handle that has been destroyed");
      error = kInvalidHandle;
    } else if (handle->device->health == Health::failed) {
      error = kIllegalAddress;
    }
  }

  void wait_until(const std::function<bool()>& holds) { machine.changed.wait(lock_, holds); }

  Machine& machine = Machine::get();
  Device* const device = ThisThread::get().context;
  int error = kOk;

 private:
  [[nodiscard]] int admit(Needs needs);

  std::unique_lock<std::mutex> lock_{machine.mutex};
};
using Needs = Call::Needs;

/// For an allocation that is being freed.
void stop_sharing(Mapping& mapping);

/// Both cuMemcpyAsync and cuMemcpyBatchAsync.
[[nodiscard]] int issue_copies(const Address* to, const Address* from, const std::size_t* sizes,
                               std::size_t count, Stream* stream);

}  // namespace stile::test::stand_in
