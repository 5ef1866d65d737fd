// What a network card needs in order to reach a GPU's memory. It calls the driver, so it is not
// for an I/O thread.
#pragma once

#include <cstddef>
#include <cstdint>

#include "os/file.hpp"
#include "values/bytes.hpp"

namespace stile::memory {

struct DmaBuf {
  os::File file;
  std::uint64_t address = 0;  ///< Of its first byte.
  std::size_t size_bytes = 0;
};

/// For a range of one allocation on that device, widened to whole pages. Whether or not the driver
/// can give one, it does as make_copies_synchronous(), since a card waits for no stream either.
[[nodiscard]] Result<DmaBuf> export_dma_buf(Bytes range, int ordinal);

}  // namespace stile::memory
