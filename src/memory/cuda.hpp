// The little that we use of the CUDA driver's binary interface, so that building needs no toolkit.
// Where there is one, tests/memory/declarations.cpp compares the two.
#pragma once

#include <array>
#include <cstddef>

namespace stile::memory::cuda {

/// Of a device or of the host: they share one address space.
using Address = unsigned long long;
using Context = struct OpaqueContext*;
using Stream = struct OpaqueStream*;
using Event = struct OpaqueEvent*;

enum class Code : int {
  ok = 0,
  invalid_value = 1,
  not_initialized = 3,
  stub_library = 34,
  no_device = 100,
  invalid_handle = 400,
  not_ready = 600,
  implicit_capture = 906,
  captured_event = 907,
};

enum class Attribute : int {
  memory_type = 2,
  sync_memops = 6,
  device = 9,
  range_start = 11,
  range_size = 12,
  mapping_size = 18,
  mapping_start = 19,
};

inline constexpr unsigned kDeviceMemory = 2;
inline constexpr unsigned kNonBlockingStream = 1;
inline constexpr unsigned kUntimedEvent = 2;
/// A context's flag, from CUDA 12.1 on: Attribute::sync_memops for all its memory.
inline constexpr unsigned kContextSyncsMemops = 0x80;
inline constexpr int kRelaxedCapture = 2;
inline constexpr int kReadInStreamOrder = 1;
/// Without it a batch may be copied by a kernel, and so wait for the application's.
inline constexpr unsigned kOverlapWithCompute = 1;
/// A device's attribute: it reaches pinned memory by the host's addresses. Under WSL it does not.
inline constexpr int kUsesHostAddresses = 91;
inline constexpr int kDmaBufHandle = 1;
inline constexpr int kUnifiedMemory = 4;
inline constexpr unsigned kEnablePeerAccess = 1;
inline constexpr unsigned kForEveryContext = 1;

/// One end of a StridedCopy, of which we use only the address and the stride.
struct StridedEnd {
  std::array<std::size_t, 2> origin{};
  int memory_type = kUnifiedMemory;
  void* host = nullptr;
  Address address = 0;
  void* array = nullptr;
  std::size_t stride_bytes = 0;
};

struct StridedCopy {
  StridedEnd from;
  StridedEnd to;
  std::size_t slice_bytes = 0;
  std::size_t count = 0;
};

/// Names an allocation to another process.
struct IpcHandle {
  std::array<char, 64> opaque{};
};

struct BatchAttributes {
  int source_order = kReadInStreamOrder;
  std::array<int, 4> location_hints{};
  unsigned flags = kOverlapWithCompute;
};

struct Calls {
  Code (*error_name)(Code, const char**);
  Code (*exchange_capture_mode)(int*);
  Code (*pointer_attributes)(unsigned count, const Attribute*, void** values, Address);
  Code (*set_pointer_attribute)(const void* value, Attribute, Address);

  Code (*get_device)(int* device, int ordinal);
  Code (*device_attribute)(int* value, int attribute, int device);
  Code (*retain_context)(Context*, int device);
  Code (*release_context)(int device);
  Code (*context_state)(int device, unsigned* flags, int* is_active);
  Code (*set_context_flags)(int device, unsigned flags);
  Code (*get_context)(Context*);
  Code (*set_context)(Context);
  Code (*context_device)(int* device);

  /// Null before CUDA 11.7.
  Code (*range_handle)(void* handle, Address, std::size_t, int type, unsigned long long flags);
  Code (*allocate)(Address*, std::size_t);
  Code (*free)(Address);
  Code (*export_memory)(IpcHandle*, Address);
  Code (*import_memory)(Address*, IpcHandle, unsigned flags);
  Code (*close_import)(Address);

  Code (*pin)(void*, std::size_t, unsigned flags);
  Code (*unpin)(void*);

  Code (*stream_priorities)(int* least, int* greatest);
  Code (*create_stream)(Stream*, unsigned flags, int priority);
  Code (*query_stream)(Stream);
  Code (*is_capturing)(Stream, int* status);
  Code (*wait_for_event)(Stream, Event, unsigned flags);
  Code (*destroy_stream)(Stream);

  Code (*create_event)(Event*, unsigned flags);
  Code (*record_event)(Event, Stream);
  Code (*query_event)(Event);
  Code (*destroy_event)(Event);

  Code (*copy)(Address to, Address from, std::size_t, Stream);
  Code (*copy_strided)(const StridedCopy*, Stream);
  /// Null before CUDA 12.8.
  Code (*copy_batch_12)(const Address* to, const Address* from, const std::size_t* sizes,
                        std::size_t count, BatchAttributes*, std::size_t* attribute_starts,
                        std::size_t attribute_count, std::size_t* failed_index, Stream);
  /// Null before CUDA 13.0.
  Code (*copy_batch_13)(const Address* to, const Address* from, const std::size_t* sizes,
                        std::size_t count, BatchAttributes*, std::size_t* attribute_starts,
                        std::size_t attribute_count, Stream);
};

}  // namespace stile::memory::cuda
