// A connection whose socket keeps the oldest piece waiting
// (journal/bugs/work-stands-still-on-a-full-link.md).
//
// What a socket has taken cannot be taken back. When an incast begins, that may be seconds' worth
// of later work, or of copies that are no longer needed. Only a new connection can pass it.
#pragma once

#include "protocol/multipath/path_set.hpp"

namespace stile::protocol {

/// Work that has stood still for so long is worth a connection.
inline constexpr Duration kCloggedAfter = 400ms;

/// The connection to give up, or null if the `oldest` operation is on its way, or soon will be.
[[nodiscard]] OriginChannel* find_clog(const PathSet& paths, Sequence oldest,
                                       std::size_t piece_bytes, Instant now);

/// A connection that has lost its work goes on sending it. Where lanes share a slow link, that
/// takes the link from the copies, and fills its queue. Gives one that has a piece or more to go,
/// if another on its route works and is heard
/// (journal/bugs/four-seeds-in-a-million-are-late.md). While the node's RepeatBudget is spent, any
/// route will do, and replies count too.
[[nodiscard]] OriginChannel* find_stale_backlog(const PathSet& paths, std::size_t piece_bytes,
                                                Instant now);

}  // namespace stile::protocol
