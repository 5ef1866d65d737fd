#include "memory/driver.hpp"

#include <dlfcn.h>
#include <fmt/core.h>
#include <link.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <optional>

#include "memory/ordering.hpp"
#include "os/fork.hpp"

namespace stile::memory {
namespace {

constexpr const char* kLibrary = "libcuda.so.1";

template <typename Function>
bool find(void* library, const char* symbol, Function*& function) {
  function = reinterpret_cast<Function*>(::dlsym(library, symbol));
  return function != nullptr;
}

std::uint64_t libraries_ever_loaded() {
  const os::ForkHeldOff hold;  // A child would inherit the loader's lock as taken.
  std::uint64_t count = 0;
  ::dl_iterate_phdr(
      [](dl_phdr_info* first, std::size_t, void* result) {
        *static_cast<std::uint64_t*>(result) = first->dlpi_adds;
        return 1;
      },
      &count);
  return count;
}

}  // namespace

Result<Driver> Driver::load(const char* library) {
  void* const handle = ::dlopen(library, RTLD_NOW | RTLD_LOCAL);
  if (handle == nullptr) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): glibc keeps the message for each thread.
    return fail(Errc::system, fmt::format("cannot load the CUDA driver: {}", ::dlerror()));
  }
  Driver driver{};
  const char* missing = nullptr;
  const auto need = [&](const char* symbol, auto*& function) {
    if (!find(handle, symbol, function)) missing = symbol;
  };
  need("cuGetErrorName", driver.error_name);
  need("cuThreadExchangeStreamCaptureMode", driver.exchange_capture_mode);
  need("cuPointerGetAttributes", driver.pointer_attributes);
  need("cuPointerSetAttribute", driver.set_pointer_attribute);
  need("cuDeviceGet", driver.get_device);
  need("cuDeviceGetAttribute", driver.device_attribute);
  need("cuDevicePrimaryCtxRetain", driver.retain_context);
  need("cuDevicePrimaryCtxRelease_v2", driver.release_context);
  need("cuDevicePrimaryCtxGetState", driver.context_state);
  need("cuDevicePrimaryCtxSetFlags_v2", driver.set_context_flags);
  need("cuCtxGetCurrent", driver.get_context);
  need("cuCtxSetCurrent", driver.set_context);
  need("cuCtxGetDevice", driver.context_device);
  need("cuMemAlloc_v2", driver.allocate);
  need("cuMemFree_v2", driver.free);
  need("cuIpcGetMemHandle", driver.export_memory);
  if (!find(handle, "cuIpcOpenMemHandle_v2", driver.import_memory))
    need("cuIpcOpenMemHandle", driver.import_memory);
  need("cuIpcCloseMemHandle", driver.close_import);
  need("cuMemHostRegister_v2", driver.pin);
  need("cuMemHostUnregister", driver.unpin);
  need("cuCtxGetStreamPriorityRange", driver.stream_priorities);
  need("cuStreamCreateWithPriority", driver.create_stream);
  need("cuStreamQuery", driver.query_stream);
  need("cuStreamIsCapturing", driver.is_capturing);
  need("cuStreamWaitEvent", driver.wait_for_event);
  need("cuStreamDestroy_v2", driver.destroy_stream);
  need("cuEventCreate", driver.create_event);
  need("cuEventRecord", driver.record_event);
  need("cuEventQuery", driver.query_event);
  need("cuEventDestroy_v2", driver.destroy_event);
  need("cuMemcpyAsync", driver.copy);
  need("cuMemcpy2DAsync_v2", driver.copy_strided);
  find(handle, "cuMemGetHandleForAddressRange", driver.range_handle);
  // A symbol keeps its signature for ever. It is the toolkit's header that points the name at _v2.
  find(handle, "cuMemcpyBatchAsync", driver.copy_batch_12);
  find(handle, "cuMemcpyBatchAsync_v2", driver.copy_batch_13);
  if (missing != nullptr) {
    return fail(Errc::system, fmt::format("{} lacks {}: install a driver for CUDA 11 or later",
                                          library, missing));
  }
  return driver;
}

const Driver* Driver::of_process() {
  static std::atomic<bool> present{false};
  static std::atomic<std::uint64_t> absent_at{0};
  if (!present) {
    // Even with RTLD_NOLOAD, a library that is not loaded is searched for on disk.
    const std::uint64_t loaded = libraries_ever_loaded();
    if (absent_at == loaded) return nullptr;
    if (::dlopen(kLibrary, RTLD_NOW | RTLD_NOLOAD) == nullptr) {
      absent_at = loaded;
      return nullptr;
    }
    is_expected = true;
    present = true;
  }
  static const std::optional<Driver> driver = []() -> std::optional<Driver> {
    const auto loaded = load(kLibrary);
    return loaded ? std::optional(*loaded) : std::nullopt;
  }();
  return driver ? &*driver : nullptr;
}

void Driver::look_for_gpus() {
  // The kernel's module, its device in a container, that of WSL, and those of Jetson boards.
  for (const char* sign : {"/proc/driver/nvidia", "/dev/nvidiactl", "/dev/dxg", "/dev/nvmap"}) {
    if (::access(sign, F_OK) == 0) is_expected = true;
  }
  make_all_copies_synchronous();
}

// Where pinned memory has other addresses on the device, single copies translate them. A batch
// would fault, and break the application's context too.
cuda::Code Driver::keep_to_what_works_on(int device) {
  int uses_host_addresses = 0;
  const cuda::Code code = device_attribute(&uses_host_addresses, cuda::kUsesHostAddresses, device);
  if (uses_host_addresses == 0) {
    copy_batch_12 = nullptr;
    copy_batch_13 = nullptr;
  }
  return code;
}

const char* Driver::name_of(cuda::Code code) const {
  const char* text = nullptr;
  if (error_name(code, &text) == cuda::Code::ok && text != nullptr) return text;
  return "an error that the driver has no name for";
}

}  // namespace stile::memory
