#include <atomic>
#include <bit>
#include <utility>

#include "machine.hpp"

namespace stile::test::stand_in {
namespace {

template <typename Handle>
int destroy(Handle* handle) {
  const Call call(Needs::context, handle);
  if (call.error) return call.error;
  handle->destroyed = true;
  --handle->device->usage.handles;
  return kOk;
}

/// Nothing is ever queued on it here.
bool is_legacy(const Stream* stream) {
  return reinterpret_cast<std::uintptr_t>(stream) == 1;
}

}  // namespace

extern "C" {

int cuCtxGetStreamPriorityRange(int* least, int* greatest) {
  *least = 0;
  *greatest = -5;
  return Call(Needs::context).error;
}

int cuStreamCreateWithPriority(Stream** stream, unsigned flags, int) {
  const Call call(Needs::context);
  if (call.error) return call.error;
  if (flags != 1) call.machine.misuses.emplace_back("a stream that waits for the default stream");
  *stream = &call.machine.streams.emplace_back(Stream{call.device});
  ++call.device->usage.handles;
  return kOk;
}

int cuStreamDestroy_v2(Stream* stream) {
  return destroy(stream);
}

int cuStreamQuery(Stream* stream) {
  if (is_legacy(stream)) return Call(Needs::no_capture).error;
  const Call call(Needs::no_capture, stream);
  if (call.error) return call.error;
  if (stream->capturing) {
    stream->spoilt = true;
    return kForbiddenInCapture;
  }
  return stream->steps.empty() ? kOk : kNotReady;
}

int cuStreamSynchronize(Stream* stream) {
  if (is_legacy(stream)) return Call(Needs::no_capture).error;
  Call call(Needs::no_capture, stream);
  if (call.error) return call.error;
  call.wait_until(
      [&] { return stream->steps.empty() || stream->device->health == Health::failed; });
  return stream->steps.empty() ? kOk : kIllegalAddress;
}

int cuStreamWaitValue64_v2(Stream* stream, Address word, std::uint64_t least, unsigned) {
  const Call call(Needs::context, stream);
  if (call.error) return call.error;
  const Mapping* const mapping = call.machine.mapping_at(word);
  if (mapping == nullptr || !mapping->is_host()) return kInvalidValue;
  const auto* const value = std::bit_cast<std::atomic<std::uint64_t>*>(word);
  call.machine.enqueue(
      *stream, [=] { return *value >= least; }, word);
  return kOk;
}

// Every capture is a global one, and its graph is dropped.
int cuStreamBeginCapture_v2(Stream* stream, int) {
  const Call call(Needs::context, stream);
  if (!call.error) stream->capturing = true;
  return call.error;
}

int cuStreamIsCapturing(Stream* stream, int* status) {
  const Call call(Needs::init);
  *status = stream != nullptr && !is_legacy(stream) && stream->capturing ? 1 : 0;
  return call.error;
}

int cuStreamEndCapture(Stream* stream, void** graph) {
  const Call call(Needs::context, stream);
  if (call.error) return call.error;
  *graph = nullptr;
  stream->capturing = false;
  return std::exchange(stream->spoilt, false) ? kCaptureSpoilt : kOk;
}

int cuEventCreate(Event** event, unsigned) {
  const Call call(Needs::context);
  if (call.error) return call.error;
  *event = &call.machine.events.emplace_back();
  (*event)->device = call.device;
  ++call.device->usage.handles;
  return kOk;
}

int cuEventDestroy_v2(Event* event) {
  return destroy(event);
}

int cuEventRecord(Event* event, Stream* stream) {
  const Call call(Needs::context, stream);
  if (call.error) return call.error;
  if (event->destroyed || event->device != stream->device) return kInvalidHandle;
  event->captured_in = stream->capturing ? stream : nullptr;
  event->fired = std::make_shared<bool>(false);
  call.machine.enqueue(*stream, [fired = event->fired] { return *fired = true; });
  return kOk;
}

int cuStreamWaitEvent(Stream* stream, Event* event, unsigned) {
  const Call call(Needs::context, stream);
  if (call.error) return call.error;
  if (event->destroyed) return kInvalidHandle;
  if (event->captured_in != nullptr) call.machine.misuses.emplace_back("a wait joins a capture");
  call.machine.enqueue(*stream, [fired = event->fired] { return *fired; });
  return kOk;
}

int cuEventQuery(Event* event) {
  const Call call(Needs::no_capture, event);
  if (call.error) return call.error;
  ++event->device->usage.event_queries;
  if (event->captured_in != nullptr) {
    event->captured_in->spoilt = event->captured_in->capturing;
    return kCapturedEvent;
  }
  return *event->fired ? kOk : kNotReady;
}

}  // extern "C"
}  // namespace stile::test::stand_in
