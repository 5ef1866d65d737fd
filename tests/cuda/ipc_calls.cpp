// An exported allocation is a file in memory, on which each importer holds a shared lock.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <string>

#include "machine.hpp"

namespace stile::test::stand_in {
namespace {

struct Handle {
  pid_t process = 0;
  int file = -1;
  std::size_t size = 0;
  std::array<char, 48> rest{};
};
static_assert(sizeof(Handle) == 64);

std::byte* map(int file, std::size_t size) {
  return static_cast<std::byte*>(
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
}

void unmap(Mapping& mapping) {
  ::munmap(mapping.lent, mapping.size);
  ::close(mapping.shared_file);
  mapping.device->usage.shared_bytes -= mapping.size;
}

}  // namespace

// The process that would suffer is another, so there is nobody to tell.
void stop_sharing(Mapping& mapping) {
  if (mapping.shared_file < 0) return;
  // A process that dies may close its sockets a moment before its other files.
  for (int tries = 0; ::flock(mapping.shared_file, LOCK_EX | LOCK_NB) != 0; ++tries) {
    if (tries == 5000) {
      std::fputs("stand-in: memory was freed while another process had imported it\n", stderr);
      std::abort();
    }
    ::usleep(1000);
  }
  unmap(mapping);
}

extern "C" {

int cuIpcGetMemHandle(Handle* handle, Address address) {
  const Call call(Needs::no_capture);
  if (call.error) return call.error;
  Mapping* const mapping = call.machine.mapping_at(address);
  if (mapping == nullptr || mapping->contents.empty() || mapping->is_from_mem_map)
    return kInvalidValue;
  const int file = ::memfd_create("stand-in", MFD_CLOEXEC);
  if (::ftruncate(file, static_cast<off_t>(mapping->size)) != 0) return kOutOfMemory;
  mapping->shared_file = file;
  mapping->lent = map(file, mapping->size);
  std::ranges::copy(mapping->contents, mapping->lent);
  mapping->contents = {};
  mapping->device->usage.shared_bytes += mapping->size;
  *handle = {::getpid(), file, mapping->size};
  return kOk;
}

int cuIpcOpenMemHandle_v2(Address* address, Handle handle, unsigned flags) {
  const Call call(Needs::no_capture);
  if (call.error) return call.error;
  if (flags != 1) return kInvalidValue;
  if (handle.process == ::getpid() || !call.device->imports) return kInvalidContext;
  const std::string path =
      "/proc/" + std::to_string(handle.process) + "/fd/" + std::to_string(handle.file);
  const int file = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (file < 0) return kInvalidHandle;
  ::flock(file, LOCK_SH);
  *address = call.machine.allocate(*call.device, " ", handle.size);
  Mapping& mapping = call.machine.mappings[*address];
  mapping = {call.device, *address, handle.size, *address, handle.size, {}, map(file, handle.size)};
  mapping.shared_file = file;
  call.device->usage.shared_bytes += handle.size;
  return kOk;
}

int cuIpcCloseMemHandle(Address address) {
  const Call call(Needs::no_capture);
  if (call.error) return call.error;
  Mapping* const mapping = call.machine.mapping_at(address);
  if (mapping == nullptr || mapping->shared_file < 0) return kInvalidValue;
  unmap(*mapping);
  call.machine.mappings.erase(address);
  return kOk;
}

}  // extern "C"
}  // namespace stile::test::stand_in
