#include "movers/cuda/device_work.hpp"

#include <algorithm>
#include <bit>
#include <new>
#include <thread>
#include <tuple>

#include "memory/page_batch.hpp"

namespace stile::movers::cuda {

using namespace std::chrono_literals;
using memory::cuda::Attribute;
using memory::cuda::Code;

DeviceWork::~DeviceWork() {
  if (has_failed_) {
    host_.never_unmap();
    return;
  }
  for (auto& [ordinal, device] : devices_) {
    const memory::Driver& driver = device.driver;
    std::ignore = enter(device);
    if (device.exported) driver.free(device.exported->address);
    if (&device == pinned_by_ && driver.unpin(host_.bytes().data()) != Code::ok)
      host_.never_unmap();
    driver.destroy_stream(device.stream);
    driver.release_context(device.handle);
  }
}

void DeviceWork::close_imports() noexcept {
  for (auto& [ordinal, device] : devices_) {
    device.driver.set_context(device.context);
    for (const Buffer& each : device.imported) device.driver.close_import(each.address);
    device.imported.clear();
  }
}

// Both are settings of the calling thread's.
bool DeviceWork::enter(const Device& device) {
  int mode = memory::cuda::kRelaxedCapture;
  return device.driver.exchange_capture_mode(&mode) == Code::ok &&
         device.driver.set_context(device.context) == Code::ok;
}

bool DeviceWork::open(Device& device, int ordinal) noexcept try {
  const memory::Driver* const found = memory::Driver::of_process();
  if (found == nullptr) return false;
  memory::Driver& driver = device.driver = *found;
  int mode = memory::cuda::kRelaxedCapture;
  int least = 0;
  int greatest = 0;
  return driver.exchange_capture_mode(&mode) == Code::ok &&
         driver.get_device(&device.handle, ordinal) == Code::ok &&
         driver.retain_context(&device.context, device.handle) == Code::ok &&
         driver.set_context(device.context) == Code::ok &&
         driver.keep_to_what_works_on(device.handle) == Code::ok &&
         driver.stream_priorities(&least, &greatest) == Code::ok &&
         driver.create_stream(&device.stream, memory::cuda::kNonBlockingStream, greatest) ==
             Code::ok;
} catch (const std::bad_alloc&) {
  return false;
}

bool DeviceWork::use(int ordinal) {
  const auto [entry, is_new] = devices_.try_emplace(ordinal);
  ordinal_ = ordinal;
  device_ = &entry->second;
  if (!is_new) return enter(*device_);
  if (open(*device_, ordinal)) return true;
  if (device_->context != nullptr) device_->driver.release_context(device_->handle);
  devices_.erase(entry);
  return false;
}

const DeviceWork::Buffer* DeviceWork::exported_buffer() {
  if (device_->exported) return &*device_->exported;
  const memory::Driver& driver = device_->driver;
  Buffer buffer;
  if (driver.allocate(&buffer.address, kStepBytes) != Code::ok) return nullptr;
  if (driver.export_memory(&buffer.handle, buffer.address) == Code::ok)
    return &device_->exported.emplace(buffer);
  driver.free(buffer.address);
  return nullptr;
}

DeviceWork::Address DeviceWork::import(const memory::cuda::IpcHandle& handle) {
  std::vector<Buffer>& imported = device_->imported;
  for (const Buffer& each : imported) {
    if (each.handle.opaque == handle.opaque) return each.address;
  }
  imported.reserve(imported.size() + 1);
  Buffer buffer{.handle = handle};
  if (device_->driver.import_memory(&buffer.address, handle, memory::cuda::kEnablePeerAccess) !=
      Code::ok) {
    return 0;
  }
  return imported.emplace_back(buffer).address;
}

DeviceWork::Address DeviceWork::host_buffer() {
  const MutableBytes bytes = host_.bytes();
  if (pinned_by_ == nullptr &&
      device_->driver.pin(bytes.data(), bytes.size(), memory::cuda::kForEveryContext) == Code::ok) {
    pinned_by_ = device_;
  }
  return pinned_by_ != nullptr ? std::bit_cast<Address>(bytes.data()) : 0;
}

// Neighbours have been merged whatever their allocations, and the driver takes no such range. It
// would take an address that is not a device's for the host's, and might fault on it.
bool DeviceWork::add_pages(MutableBytes slice) {
  auto address = std::bit_cast<Address>(slice.data());
  for (std::size_t left_bytes = slice.size(); left_bytes > 0;) {
    if (address - allocation_ >= allocation_bytes_) {
      constexpr std::array kWanted{Attribute::memory_type, Attribute::device,
                                   Attribute::range_start, Attribute::range_size};
      unsigned type = 0;
      int ordinal = 0;
      std::array<void*, kWanted.size()> places{&type, &ordinal, &allocation_, &allocation_bytes_};
      if (device_->driver.pointer_attributes(kWanted.size(), kWanted.data(), places.data(),
                                             address) != Code::ok ||
          type != memory::cuda::kDeviceMemory || ordinal != ordinal_ ||
          address - allocation_ >= allocation_bytes_) {
        return false;
      }
    }
    const auto size = std::min<std::size_t>(left_bytes, allocation_ + allocation_bytes_ - address);
    pages_.push_back({address, size});
    address += size;
    left_bytes -= size;
  }
  return true;
}

// Slices are a range each: within a device, the driver may refuse a strided copy for its stride.
bool DeviceWork::copy(CopyGate& gate, std::span<const Place> places, Address buffer,
                      memory::Direction direction, Duration expires) {
  pages_.clear();
  allocation_bytes_ = 0;
  bool ok = buffer != 0;
  for (const Place& place : places)
    place.for_each_slice(0, [&](MutableBytes slice, std::size_t) { ok = ok && add_pages(slice); });
  if (!ok || !gate.enter(side_, ordinal_)) return false;
  memory::PageBatch batch(device_->driver, device_->stream);
  batch.add(pages_, buffer, direction, expires);
  ok = batch.finish() == Code::ok;
  await_stream();
  if (!has_failed_) gate.leave(side_);
  return ok && !has_failed_;
}

void DeviceWork::await_stream() {
  Code code{};
  for (Duration nap = 5us;
       (code = device_->driver.query_stream(device_->stream)) == Code::not_ready;
       nap = std::min<Duration>(nap + nap / 8, 1ms)) {
    std::this_thread::sleep_for(nap);
  }
  has_failed_ = code != Code::ok;
}

}  // namespace stile::movers::cuda
