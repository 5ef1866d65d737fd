// One version of a set of named tensors, sent to a whole fleet. stile/weights.hpp has the contract.
#pragma once

#include "stile/c/doorbell.h"
#include "stile/c/node.h"
#include "stile/c/status.h"

STILE_BEGIN_C

/// A node's offers and fetches. A node can have one at a time.
typedef struct stile_weights stile_weights;

/// `node` must outlive it. So must `doorbell`, which, unless NULL, rings after each fetch is done.
STILE_NODISCARD stile_status stile_weights_new(stile_node* node, stile_doorbell* doorbell,
                                               stile_weights** weights);
/// Closes every offer and fetch.
void stile_weights_free(stile_weights* weights);

/// Named bytes, on the host or within one allocation of a CUDA device.
typedef struct stile_tensor {
  const char* name;
  void* memory;  ///< An offer never writes to it.
  size_t size_bytes;
} stile_tensor;

/// What a tensor's bytes mean, as stile::TensorType has it.
typedef struct stile_tensor_type {
  const char* element;  ///< Such as "bfloat16". NULL for plain bytes.
  const uint64_t* shape;
  size_t rank;  ///< The length of `shape`.
} stile_tensor_type;

/// Each may outlive its stile_weights. Freeing one does not close it.
typedef struct stile_offer stile_offer;
typedef struct stile_fetch stile_fetch;

/// Lets peers fetch the tensors, which must not change until the offer is closed. It takes the
/// place of the node's last offer or fetch of that name.
STILE_NODISCARD stile_status stile_weights_offer(stile_weights* weights, const char* name,
                                                 const stile_tensor* tensors, size_t count,
                                                 uint64_t version, stile_offer** offer);
/// The same, with a type for each tensor, unless `types` is NULL.
STILE_NODISCARD stile_status stile_weights_offer_typed(stile_weights* weights, const char* name,
                                                       const stile_tensor* tensors,
                                                       const stile_tensor_type* types, size_t count,
                                                       uint64_t version, stile_offer** offer);
/// On return no peer reads the tensors again.
stile_status stile_offer_close(stile_offer* offer);
void stile_offer_free(stile_offer* offer);

/// Starts to fill `into`, whose names and sizes must be the offer's. Each seed is the address of a
/// node that offers or fetches that version. It fails after `timeout_ns` with no progress, where 0
/// is 30 s. After success it serves peers, so the tensors must not be freed until it is closed.
STILE_NODISCARD stile_status stile_weights_fetch(stile_weights* weights, const char* name,
                                                 const char* const* seeds, size_t seed_count,
                                                 const stile_tensor* into, size_t count,
                                                 uint64_t version, int64_t timeout_ns,
                                                 stile_fetch** fetch);
/// The same, with a type for each tensor, unless `types` is NULL.
STILE_NODISCARD stile_status stile_weights_fetch_typed(stile_weights* weights, const char* name,
                                                       const char* const* seeds, size_t seed_count,
                                                       const stile_tensor* into,
                                                       const stile_tensor_type* types, size_t count,
                                                       uint64_t version, int64_t timeout_ns,
                                                       stile_fetch** fetch);
/// Sleeps until it is done, and gives its outcome. After STILE_TIMED_OUT it goes on.
stile_status stile_fetch_wait(const stile_fetch* fetch, int64_t timeout_ns);
uint64_t stile_fetch_landed_bytes(const stile_fetch* fetch);
uint64_t stile_fetch_total_bytes(const stile_fetch* fetch);
/// On return it is done. One that has succeeded goes on serving.
void stile_fetch_cancel(stile_fetch* fetch);
/// On return the node neither reads nor writes the tensors.
stile_status stile_fetch_close(stile_fetch* fetch);
void stile_fetch_free(stile_fetch* fetch);

STILE_END_C
