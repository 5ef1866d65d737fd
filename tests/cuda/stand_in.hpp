// A stand-in for the CUDA driver, and a test's controls over it. It is as unkind as the driver's
// documents allow, and shares no declaration with the code that it tests.
//
// - The CPU faults on a device's addresses.
// - Work runs late. Streams pass each other, and so do the copies of a batch.
// - A plain cuMemcpy returns before its bytes land, unless SYNC_MEMOPS is set.
// - cuMemFree waits for every stream of the device.
// - A refused batch may have been issued in part.
// - A thread needs a context, and spoils a global capture unless its own mode is relaxed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace stile::test::stand_in {

/// Its ordinal. cuInit() makes one if there is none. A test that breaks one leaves it broken.
[[nodiscard]] int add_device();

/// Once no thread uses it. It is then as if it had never been used, so the process may fork.
void shut_down();

enum class Health : std::uint8_t {
  sound,
  stalled,          ///< It takes work, and does none.
  stalled_to_host,  ///< The same, for copies to the host alone.
  blocking,         ///< Stalled, and calls in its context do not return.
  failed,           ///< Calls in its context, and about its events, give an error.
};
void set_health(int device, Health health);
void refuse_to_pin(int device);
/// As when it has no path to the exporter's device.
void refuse_to_import(int device);
/// As under WSL: pinned memory has other addresses on the device, so a batch of copies fails it.
void translate_host_addresses(int device);

/// One allocation made of mappings, as by cuMemMap: one for each `#`, and a hole for each space.
[[nodiscard]] std::uint64_t map_in_pieces(int device, std::string_view layout,
                                          std::size_t piece_bytes);

/// Two allocations of that size each, of which the second begins where the first ends.
[[nodiscard]] std::uint64_t allocate_neighbours(int device, std::size_t size_bytes);

/// An allocation whose contents are those bytes, so that a test can watch them land.
[[nodiscard]] std::uint64_t map_over(int device, std::byte* contents, std::size_t size_bytes);

/// Where a card would find that byte of a device's. Any other address is given back.
[[nodiscard]] std::byte* as_a_card_sees(std::byte* address);

struct Usage {
  std::size_t copy_calls = 0;
  std::size_t ranges_issued = 0;  ///< A strided copy is one.
  std::size_t bytes_issued = 0;   ///< To or from the host.
  std::size_t bytes_between_devices = 0;
  std::size_t shared_bytes = 0;  ///< Exported or imported.
  std::size_t pointer_queries = 0;
  std::size_t event_queries = 0;
  std::size_t blocked_threads = 0;
  std::size_t pinned_bytes = 0;
  std::size_t handles = 0;  ///< Streams, events and references to the context.
};
[[nodiscard]] Usage usage(int device);
/// Returns once that count is at least so much.
void await(int device, std::size_t Usage::*count, std::size_t least);

/// What a real driver would have let pass, at the cost of a stall or of undefined behaviour.
/// Asking clears the list.
[[nodiscard]] std::vector<std::string> take_misuses();

}  // namespace stile::test::stand_in
