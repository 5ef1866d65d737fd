#include "memory/ordering.hpp"

#include "memory/driver.hpp"
#include "stile/device.hpp"

namespace stile {

using memory::cuda::Code;

namespace {

/// False if there is no such device. A context that is not active stays so.
bool flag_context(const memory::Driver& driver, int ordinal) {
  int device = 0;
  unsigned flags = 0;
  int is_active = 0;
  if (driver.get_device(&device, ordinal) != Code::ok) return false;
  if (driver.context_state(device, &flags, &is_active) == Code::ok &&
      (flags & memory::cuda::kContextSyncsMemops) == 0) {
    driver.set_context_flags(device, flags | memory::cuda::kContextSyncsMemops);
  }
  return true;
}

}  // namespace

void memory::make_copies_synchronous(Bytes memory, int ordinal) {
  const Driver& driver = *Driver::of_process();
  int mode = cuda::kRelaxedCapture;  // Another thread may be capturing a graph.
  if (driver.exchange_capture_mode(&mode) != Code::ok) return;
  const int on = 1;
  const auto address = reinterpret_cast<cuda::Address>(memory.data());
  // Memory from cuMemMap, such as PyTorch's expandable segments, has no such attribute.
  if (driver.set_pointer_attribute(&on, cuda::Attribute::sync_memops, address) != Code::ok)
    flag_context(driver, ordinal);
  driver.exchange_capture_mode(&mode);
}

void memory::make_all_copies_synchronous() {
  const Driver* const driver = Driver::of_process();
  int device = 0;
  int mode = cuda::kRelaxedCapture;
  if (driver == nullptr || driver->get_device(&device, 0) != Code::ok ||
      driver->exchange_capture_mode(&mode) != Code::ok) {
    return;
  }
  for (int ordinal = 0; flag_context(*driver, ordinal);) ++ordinal;
  driver->exchange_capture_mode(&mode);
}

Status check_outside_capture(void* stream) {
  const memory::Driver* const driver = memory::Driver::of_process();
  if (driver == nullptr) return {};
  int status = 0;
  const Code code = driver->is_capturing(static_cast<memory::cuda::Stream>(stream), &status);
  if (code == Code::ok ? status == 0 : code != Code::implicit_capture) return {};
  return fail(Errc::invalid_argument,
              "the stream is capturing a CUDA graph, so its kernels are not running, and a "
              "transfer cannot be part of the graph; start it after the graph's launch");
}

}  // namespace stile
