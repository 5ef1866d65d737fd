#include "bench/device_mirror.hpp"

#include <dlfcn.h>
#include <fmt/core.h>

#include <stdexcept>

namespace stile::bench {
namespace {

constexpr unsigned kNonBlockingStream = 1;
constexpr int kNoDriver = -1;

template <typename... Argument>
int try_call(const char* name, Argument... arguments) {
  static void* const driver = dlopen("libcuda.so.1", RTLD_NOW);
  void* const function = driver == nullptr ? nullptr : dlsym(driver, name);
  if (function == nullptr) return kNoDriver;
  return reinterpret_cast<int (*)(Argument...)>(function)(arguments...);
}

template <typename... Argument>
void call(const char* name, Argument... arguments) {
  const int code = try_call(name, arguments...);
  if (code == kNoDriver) throw std::runtime_error("--memory cuda needs a driver, libcuda.so.1");
  if (code != 0) throw std::runtime_error(fmt::format("{} gave CUDA error {}", name, code));
}

}  // namespace

DeviceMirror::DeviceMirror(std::span<std::byte> host) : host_(host.data()) {
  int device = 0;
  call("cuInit", 0U);
  call("cuDeviceGet", &device, 0);
  call("cuDevicePrimaryCtxRetain", &context_, device);
  call("cuCtxSetCurrent", context_);
  call("cuStreamCreateWithPriority", &stream_, kNonBlockingStream, 0);
  call("cuMemAlloc_v2", &device_, host.size());
  call("cuMemHostRegister_v2", host.data(), host.size(), 0U);
}

DeviceMirror::~DeviceMirror() {
  try_call("cuMemHostUnregister", host_);
}

void DeviceMirror::upload(std::span<const std::byte> part) const {
  call("cuCtxSetCurrent", context_);
  call("cuMemcpyAsync", of(part).data(), part.data(), part.size(), stream_);
}

void DeviceMirror::download(std::span<std::byte> part) const {
  call("cuCtxSetCurrent", context_);
  call("cuMemcpyAsync", part.data(), of(part).data(), part.size(), stream_);
}

void DeviceMirror::finish() const {
  call("cuStreamSynchronize", stream_);
}

}  // namespace stile::bench
