// What the handles of an offer or a fetch share with the engine.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "stile/weights.hpp"

namespace stile::weights {

struct Record {
  std::weak_ptr<Engine> engine;
  std::uint64_t total_bytes = 0;
  std::atomic<std::uint64_t> landed_bytes{0};

  Status outcome;  ///< It is set before `is_done`, after which `doorbell` rings.
  std::atomic<bool> is_done{false};
  Doorbell doorbell;
  Status closing;  ///< It is set before `is_closed`.
  std::atomic<bool> is_closed{false};

  std::mutex mutex;
  std::optional<Address> source;  ///< Under `mutex`.
};

}  // namespace stile::weights
