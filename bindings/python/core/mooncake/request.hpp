// One of an engine's transfers.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "peer_records.hpp"
#include "spans.hpp"
#include "stile/transfers.hpp"

namespace stile::python {

/// Tied to the process and to its keys before its first byte is sent, and never to others. The
/// interpreter's lock guards it.
struct Request {
  enum class Kind : std::uint8_t { write, read, question };

  [[nodiscard]] bool is_running() const { return is_deferred || (transfer && !transfer->done()); }

  std::shared_ptr<PeerRecord> peer;
  Kind kind = Kind::write;
  std::optional<Transfer> transfer{};  ///< Once it has started.
  bool is_deferred = false;            ///< It has been submitted, but lacks its process and keys.
  std::optional<Error> failure{};      ///< If it never got them.

  // Until then.
  std::shared_ptr<const Spans> spans{};
  Pages local{};
  Pages remote{};
  std::optional<Transfer> opening{};  ///< The question that has brought its ticket.
  std::optional<std::string> notification{};

  std::set<std::uint64_t> holders{};  ///< Where those of our buffers start that it uses.
  std::vector<std::byte> answer{};    ///< A question reads the peer's table into this.
};

using SharedRequest = std::shared_ptr<Request>;

}  // namespace stile::python
