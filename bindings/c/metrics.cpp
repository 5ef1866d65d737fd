#include "stile/metrics.hpp"

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

struct stile_metrics_server {
  MetricsServer server;
  std::string address = server.address().to_string();
};

stile_status stile_metrics_server_start(const stile_node* node, const char* listen,
                                        stile_metrics_server** server) {
  return guard({node, listen, cleared(server)},
               [&] { return hand_out(MetricsServer::start(node->node, listen), server); });
}

const char* stile_metrics_server_address(const stile_metrics_server* server) {
  return server != nullptr ? server->address.c_str() : nullptr;
}

void stile_metrics_server_free(stile_metrics_server* server) {
  delete server;
}

stile_status stile_metrics_text(const stile_node* node, char** text) {
  return guard({node, cleared(text)},
               [&] { return hand_out_text(MetricsServer::text(node->node), text); });
}
