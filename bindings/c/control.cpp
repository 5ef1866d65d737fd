#include "stile/control.hpp"

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

struct stile_control_server {
  ControlServer server;
};

stile_status stile_control_server_start(stile_node* node, const char* socket, stile_audit audit,
                                        void* context, stile_control_server** server) {
  return guard({node, socket, cleared(server)}, [&] {
    const auto tell = [audit, context](std::string_view request) {
      if (audit != nullptr) audit(context, std::string(request).c_str());
    };
    return hand_out(ControlServer::start(node->node, socket, tell), server);
  });
}

void stile_control_server_free(stile_control_server* server) {
  delete server;
}

stile_status stile_control_status(const char* socket, char** json) {
  return guard({socket, cleared(json)},
               [&] { return hand_out_text(ControlClient(socket).status(), json); });
}

stile_status stile_control_inject(const char* socket, const stile_fault* fault) {
  return guard({socket, fault}, [&] {
    return from_c(*fault).and_then(
        [&](const Fault& valid) { return ControlClient(socket).inject(valid); });
  });
}

stile_status stile_control_clear_faults(const char* socket) {
  return guard({socket}, [&] { return ControlClient(socket).clear_faults(); });
}
