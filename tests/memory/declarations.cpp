// Our declarations against the toolkit's, where there is one.
#if __has_include(<cuda.h>)
#include <cuda.h>

#include <cstddef>
#include <type_traits>

#include "memory/cuda.hpp"

namespace stile::memory::cuda {
namespace {

constexpr bool same(auto ours, auto theirs) {
  return static_cast<int>(ours) == static_cast<int>(theirs);
}

static_assert(std::is_same_v<Address, CUdeviceptr>);
static_assert(same(Code::ok, CUDA_SUCCESS));
static_assert(same(Code::invalid_value, CUDA_ERROR_INVALID_VALUE));
static_assert(same(Code::not_initialized, CUDA_ERROR_NOT_INITIALIZED));
static_assert(same(Code::no_device, CUDA_ERROR_NO_DEVICE));
static_assert(same(Code::invalid_handle, CUDA_ERROR_INVALID_HANDLE));
static_assert(same(Code::not_ready, CUDA_ERROR_NOT_READY));
static_assert(same(Code::captured_event, CUDA_ERROR_CAPTURED_EVENT));
static_assert(same(Code::implicit_capture, CUDA_ERROR_STREAM_CAPTURE_IMPLICIT));
static_assert(same(Attribute::sync_memops, CU_POINTER_ATTRIBUTE_SYNC_MEMOPS));
static_assert(same(Attribute::memory_type, CU_POINTER_ATTRIBUTE_MEMORY_TYPE));
static_assert(same(Attribute::device, CU_POINTER_ATTRIBUTE_DEVICE_ORDINAL));
static_assert(same(Attribute::range_start, CU_POINTER_ATTRIBUTE_RANGE_START_ADDR));
static_assert(same(Attribute::range_size, CU_POINTER_ATTRIBUTE_RANGE_SIZE));
static_assert(same(kDeviceMemory, CU_MEMORYTYPE_DEVICE));
static_assert(same(kNonBlockingStream, CU_STREAM_NON_BLOCKING));
static_assert(same(kUntimedEvent, CU_EVENT_DISABLE_TIMING));
static_assert(same(kRelaxedCapture, CU_STREAM_CAPTURE_MODE_RELAXED));
static_assert(same(kUsesHostAddresses,
                   CU_DEVICE_ATTRIBUTE_CAN_USE_HOST_POINTER_FOR_REGISTERED_MEM));
static_assert(same(kUnifiedMemory, CU_MEMORYTYPE_UNIFIED));
static_assert(same(kEnablePeerAccess, CU_IPC_MEM_LAZY_ENABLE_PEER_ACCESS));
static_assert(same(kForEveryContext, CU_MEMHOSTREGISTER_PORTABLE));
static_assert(sizeof(IpcHandle) == sizeof(CUipcMemHandle));
static_assert(sizeof(StridedCopy) == sizeof(CUDA_MEMCPY2D));
static_assert(offsetof(StridedEnd, memory_type) == offsetof(CUDA_MEMCPY2D, srcMemoryType));
static_assert(offsetof(StridedEnd, address) == offsetof(CUDA_MEMCPY2D, srcDevice));
static_assert(offsetof(StridedEnd, stride_bytes) == offsetof(CUDA_MEMCPY2D, srcPitch));
static_assert(offsetof(StridedCopy, to) == offsetof(CUDA_MEMCPY2D, dstXInBytes));
static_assert(offsetof(StridedCopy, slice_bytes) == offsetof(CUDA_MEMCPY2D, WidthInBytes));

#if CUDA_VERSION >= 12080
static_assert(same(kDmaBufHandle, CU_MEM_RANGE_HANDLE_TYPE_DMA_BUF_FD));
static_assert(same(kOverlapWithCompute, CU_MEMCPY_FLAG_PREFER_OVERLAP_WITH_COMPUTE));
static_assert(same(kContextSyncsMemops, CU_CTX_SYNC_MEMOPS));
static_assert(same(Code::stub_library, CUDA_ERROR_STUB_LIBRARY));
static_assert(same(Attribute::mapping_size, CU_POINTER_ATTRIBUTE_MAPPING_SIZE));
static_assert(same(Attribute::mapping_start, CU_POINTER_ATTRIBUTE_MAPPING_BASE_ADDR));
static_assert(same(kReadInStreamOrder, CU_MEMCPY_SRC_ACCESS_ORDER_STREAM));
static_assert(same(sizeof(BatchAttributes), sizeof(CUmemcpyAttributes)));
static_assert(same(offsetof(BatchAttributes, flags), offsetof(CUmemcpyAttributes, flags)));
#endif

}  // namespace
}  // namespace stile::memory::cuda
#endif
