// Names in Mooncake's HTTP metadata server, which has no leases and forgets all when it restarts.
//
// So nothing but a holder's death frees its name: one that is silent may only be paused, and those
// who know it would go on writing to it what is meant for its successor. In return no transfer to a
// known peer needs the server, and an engine starts at once.
//
// A holder looks at its entry each second. It writes it again if it has gone, and if another engine
// has it, tells its senders that it has lost the name.
#pragma once

#include "mooncake/directory.hpp"

namespace stile::mooncake {

[[nodiscard]] Result<std::unique_ptr<Directory>> open_http_directory(std::string_view url);

}  // namespace stile::mooncake
