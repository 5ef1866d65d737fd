// The application's side of a test: it owns a device's memory, and has a stream of its own.
//
// It uses only the driver's API. So with STILE_TEST_CUDA=libcuda.so.1, the suites whose names begin
// with AnyDriver run on the first real GPU, and not on the stand-in.
#pragma once

#include <dlfcn.h>

#include <atomic>
#include <cstdint>
#include <vector>

#include "memory/driver.hpp"

namespace stile::test {

using Contents = std::vector<std::byte>;

[[nodiscard]] Contents random_contents(std::size_t size, std::uint64_t seed);

[[nodiscard]] const char* newest_stand_in();

class Application {
 public:
  /// The calling thread gets the context of a device, which is a new one on the stand-in.
  explicit Application(const char* stand_in_library = newest_stand_in());
  Application(const Application&) = delete;
  Application& operator=(const Application&) = delete;
  ~Application() { finish_computing(); }

  [[nodiscard]] const memory::Driver& driver() const { return driver_; }
  [[nodiscard]] int device() const { return device_; }
  [[nodiscard]] memory::cuda::Stream stream() const { return stream_; }

  /// Full of zeros.
  [[nodiscard]] memory::cuda::Address allocate(std::size_t size);
  void free(memory::cuda::Address address);
  void write(memory::cuda::Address address, const Contents& contents);
  /// By a plain cuMemcpy, which may return before the bytes have landed.
  void write_plainly(memory::cuda::Address address, const Contents& contents);
  [[nodiscard]] Contents read(memory::cuda::Address address, std::size_t size);

  /// Like a kernel that fills the range, but only after finish_computing(). Then the event fires.
  [[nodiscard]] memory::cuda::Event compute(memory::cuda::Address address, std::size_t size,
                                            std::byte value);
  void finish_computing() { *finished_ = begun_; }

  void begin_capture();
  /// False if the capture was spoilt.
  [[nodiscard]] bool end_capture();

 private:
  template <typename... Argument>
  int try_call(const char* name, Argument... arguments) {
    if (context_ != nullptr) driver_.set_context(context_);
    return reinterpret_cast<int (*)(Argument...)>(::dlsym(library_, name))(arguments...);
  }
  template <typename... Argument>
  void call(const char* name, Argument... arguments);

  memory::Driver driver_;
  void* library_;
  int device_ = 0;
  memory::cuda::Context context_ = nullptr;
  memory::cuda::Stream stream_ = nullptr;
  // Both are pinned, and never freed, since a test may leave its device hung.
  std::byte* staging_;
  std::atomic<std::uint64_t>* finished_;
  std::uint64_t begun_ = 0;
};

}  // namespace stile::test
