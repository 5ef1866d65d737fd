#include <utility>

#include "machine.hpp"

namespace stile::test::stand_in {
extern "C" {

int cuInit(unsigned) {
  const Call call;
  call.machine.initialized = true;
  if (call.machine.devices.empty()) call.machine.devices.emplace_back();
  return kOk;
}

int cuGetErrorName(int code, const char** name) {
  *name = code == kOutOfMemory      ? "CUDA_ERROR_OUT_OF_MEMORY"
          : code == kInvalidDevice  ? "CUDA_ERROR_INVALID_DEVICE"
          : code == kIllegalAddress ? "CUDA_ERROR_ILLEGAL_ADDRESS"
                                    : nullptr;
  return *name == nullptr ? kInvalidValue : kOk;
}

int cuDeviceGet(int* device, int ordinal) {
  const Call call(Needs::init);
  if (call.error) return call.error;
  *device = ordinal;
  return static_cast<std::size_t>(ordinal) < call.machine.devices.size() ? kOk : kInvalidDevice;
}

int cuDeviceGetAttribute(int* value, int attribute, int device) {
  const Call call(Needs::init);
  if (call.error) return call.error;
  *value = call.machine.devices.at(device).uses_host_addresses ? 1 : 0;
  if (attribute == 118) *value = 100;  // As on Hopper, a card's writes are ordered for its kernels.
  return attribute == 91 || attribute == 118 ? kOk : kInvalidValue;
}

int cuDevicePrimaryCtxRetain(Device** context, int device) {
  const Call call(Needs::init);
  if (call.error) return call.error;
  *context = &call.machine.devices.at(device);
  ++(*context)->usage.handles;
  return kOk;
}

int cuDevicePrimaryCtxRelease_v2(int device) {
  const Call call(Needs::init);
  if (!call.error) --call.machine.devices.at(device).usage.handles;
  return call.error;
}

int cuDevicePrimaryCtxGetState(int device, unsigned* flags, int* is_active) {
  const Call call(Needs::init);
  if (call.error) return call.error;
  *flags = call.machine.devices.at(device).flags;
  *is_active = 1;
  return kOk;
}

int cuDevicePrimaryCtxSetFlags_v2(int device, unsigned flags) {
  const Call call(Needs::init);
  if (!call.error) call.machine.devices.at(device).flags = flags;
  return call.error;
}

int cuCtxSetCurrent(Device* context) {
  ThisThread::get().context = context;
  return kOk;
}

int cuCtxGetCurrent(Device** context) {
  *context = ThisThread::get().context;
  return kOk;
}

int cuCtxGetDevice(int* device) {
  const Call call(Needs::init);
  if (call.error) return call.error;
  for (*device = 0; const Device& each : call.machine.devices) {
    if (&each == call.device) return kOk;
    ++*device;
  }
  return kInvalidContext;
}

int cuThreadExchangeStreamCaptureMode(int* mode) {
  std::swap(*mode, ThisThread::get().capture_mode);
  return kOk;
}

}  // extern "C"
}  // namespace stile::test::stand_in
