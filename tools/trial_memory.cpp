#include "trial_memory.hpp"

#include <dlfcn.h>
#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <tuple>
#include <vector>

namespace stile::tools {
namespace {

class OnHost final : public TrialMemory {
 public:
  explicit OnHost(std::size_t size_bytes) : bytes_(size_bytes) {}

  std::span<std::byte> bytes() override { return bytes_; }
  Status write(std::span<const std::byte> from) override {
    std::ranges::copy(from, bytes_.begin());
    return {};
  }
  Status read(std::span<std::byte> into) override {
    std::copy_n(bytes_.begin(), into.size(), into.begin());
    return {};
  }

 private:
  std::vector<std::byte> bytes_;
};

class OnGpu final : public TrialMemory {
 public:
  OnGpu() = default;
  OnGpu(const OnGpu&) = delete;
  OnGpu& operator=(const OnGpu&) = delete;
  ~OnGpu() override {
    if (!bytes_.empty()) std::ignore = call("cuMemFree_v2", bytes_.data());
  }

  [[nodiscard]] Status allocate(std::size_t size_bytes, int ordinal) {
    if (driver_ == nullptr) return fail(Errc::not_found, "cannot load CUDA's driver, libcuda.so.1");
    int device = 0;
    void* context = nullptr;
    std::byte* start = nullptr;
    return call("cuInit", 0U)
        .and_then([&] { return call("cuDeviceGet", &device, ordinal); })
        .and_then([&] { return call("cuDevicePrimaryCtxRetain", &context, device); })
        .and_then([&] { return call("cuCtxSetCurrent", context); })
        .and_then([&] { return call("cuMemAlloc_v2", &start, size_bytes); })
        .map([&] {
          bytes_ = {start, size_bytes};
        });
  }

  std::span<std::byte> bytes() override { return bytes_; }
  Status write(std::span<const std::byte> from) override {
    return copy(bytes_.data(), from.data(), from.size());
  }
  Status read(std::span<std::byte> into) override {
    return copy(into.data(), bytes_.data(), into.size());
  }

 private:
  template <typename... Arguments>
  [[nodiscard]] Status call(const char* name, Arguments... arguments) const {
    const auto function = std::bit_cast<int (*)(Arguments...)>(::dlsym(driver_, name));
    const int code = function != nullptr ? function(arguments...) : -1;
    return code == 0 ? Status() : fail(Errc::system, fmt::format("CUDA's {} gave {}", name, code));
  }

  [[nodiscard]] Status copy(std::byte* to, const std::byte* from, std::size_t size_bytes) const {
    void* const stream = nullptr;
    return call("cuMemcpyAsync", to, from, size_bytes, stream).and_then([&] {
      return call("cuStreamSynchronize", stream);
    });
  }

  void* const driver_ = ::dlopen("libcuda.so.1", RTLD_NOW);  // It is never unloaded.
  std::span<std::byte> bytes_;
};

}  // namespace

Result<std::unique_ptr<TrialMemory>> TrialMemory::make(std::size_t size_bytes,
                                                       std::optional<int> gpu) {
  if (!gpu) return std::make_unique<OnHost>(size_bytes);
  auto memory = std::make_unique<OnGpu>();
  if (const Status made = memory->allocate(size_bytes, *gpu); !made)
    return tl::unexpected(made.error());
  return memory;
}

}  // namespace stile::tools
