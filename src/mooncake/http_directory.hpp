// Names in Mooncake's HTTP metadata server, which has no leases and forgets all when it restarts.
//
// A claimant takes an entry only from a holder that is seen to be dead. But the server can lose a
// living holder's, and has no compare-and-swap. So the holder keeps a lease itself: it looks at its
// entry each second, and tells its senders until when it is sure of its name. It is sure only once
// the entry has been its own for longer than a lease, so no two engines ever are at once.
//
// It writes the entry again if that has gone. If another engine has it, the name is lost for good.
#pragma once

#include "mooncake/directory.hpp"

namespace stile::mooncake {

/// `cluster` is empty, or ends in a slash.
[[nodiscard]] Result<std::unique_ptr<Directory>> open_http_directory(
    std::string_view url, std::string cluster = {}, Duration look_every = Tuning().http_look_every);

}  // namespace stile::mooncake
