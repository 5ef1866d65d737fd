// How calls report. No exception ever leaves one.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
#define STILE_BEGIN_C extern "C" {
#define STILE_END_C }
#else
#define STILE_BEGIN_C
#define STILE_END_C
#endif

/// Marks the calls that issue operations. If a refused put is overlooked, the add
/// behind it announces a torn block.
#define STILE_NODISCARD __attribute__((warn_unused_result))

STILE_BEGIN_C

/// These numbers never change.
typedef int stile_status;
enum {
  STILE_OK = 0,

  // The call was refused. Nothing was issued, and the endpoint is as it was.
  STILE_TRY_AGAIN = 1,         ///< A queue is full. Take completions and call again.
  STILE_INVALID_ARGUMENT = 2,  ///< The call, an address or a configuration makes no sense.
  STILE_CLOSED = 3,            ///< The node, the endpoint or the region has been shut down.
  STILE_NOT_FOUND = 4,         ///< There is nothing under that name.
  STILE_SYSTEM = 5,            ///< The operating system said no.

  // The target rejected this operation, and none of it was applied. The error sticks.
  STILE_BAD_KEY = 6,        ///< No such region: never registered, or revoked.
  STILE_OUT_OF_BOUNDS = 7,  ///< The range is not inside the region or grant.
  STILE_MISALIGNED = 8,     ///< An atomic's word is not aligned to its size.
  STILE_ACCESS_DENIED = 9,  ///< The region's rights do not allow it.

  // The operation was applied at most once; whether it was is unknown. These stick too.
  STILE_CANCELLED = 10,       ///< An earlier one or a part of it failed, or a reset or close came.
  STILE_PEER_FAILED = 11,     ///< No lane has worked for 2 s, or only probes have for 30.
  STILE_PEER_RESTARTED = 12,  ///< The process at the peer's address is new, or has forgotten us.
  STILE_ORIGIN_FAILED = 13,   ///< This node ran out of memory while working for the endpoint.
  STILE_DEVICE_FAILED = 14,   ///< A GPU that holds some of the memory has failed or hung.

  // What C++ says in other ways. No completion carries these.
  STILE_TIMED_OUT = 100,  ///< A wait ran out of time.
  STILE_NO_MEMORY = 101,  ///< An allocation failed. Nothing was issued.
  STILE_INTERNAL = 102,   ///< Any other exception, which would be a bug in Stile.
};

/// Timeouts are in nanoseconds. Zero or less means to look once.
#define STILE_FOREVER INT64_MAX

/// Such as "peer_failed". The text is static.
const char* stile_status_name(stile_status status);

/// One sentence on what the status means and what to do about it. The text is static.
const char* stile_status_describe(stile_status status);

/// What happened, to which peer, and what to do next, for this thread's latest call
/// that did not return STILE_OK. The next such call overwrites it. Never NULL.
const char* stile_last_error(void);

/// Frees a text that came back through a `char**`.
void stile_text_free(char* text);

/// The library's version, such as "0.4.0".
const char* stile_version(void);

STILE_END_C
