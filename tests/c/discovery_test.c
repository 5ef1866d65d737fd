// Finding peers from one host:port, and through a real etcd.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "support.h"

TEST(one_host_and_port_lead_to_all_of_a_peers_lanes_and_names) {
  stile_config* config;
  stile_node* node;
  OK(stile_config_on_host("127.0.0.7", &config));
  OK(stile_node_start(config, &node));
  stile_config_free(config);
  OK(stile_node_publish(node, "second", "2"));
  OK(stile_node_publish(node, "first", "1"));
  char lane[32];
  assert_int_equal(sscanf(stile_node_address(node), "%31[^,]", lane), 1);
  assert_non_null(strstr(lane, "127.0.0.7:"));

  char* address;
  stile_listing* listing;
  OK(stile_node_resolve(p->origin, lane, &address));
  assert_string_equal(address, stile_node_address(node));
  OK(stile_node_published(p->origin, address, &listing));
  assert_int_equal(listing->count, 2);
  assert_string_equal(listing->entries[0].name, "first");
  assert_string_equal(listing->entries[1].value, "2");
  stile_listing_free(listing);
  stile_text_free(address);
  stile_node_free(node);
}

TEST(an_endpoint_given_one_port_learns_the_other_lanes) {
  char lane[32];
  assert_int_equal(sscanf(stile_node_address(p->target), "%31[^,]", lane), 1);
  stile_endpoint_free(p->endpoint);
  OK(stile_node_connect(p->origin, lane, NULL, &p->endpoint));
  OK(stile_ping(p->endpoint, 1));
  assert_int_equal(completion_of(p->origin, 1).status, STILE_OK);

  stile_snapshot* snapshot;
  OK(stile_node_snapshot(p->origin, &snapshot));
  assert_string_equal(snapshot->endpoints[0].peer, stile_node_address(p->target));
  assert_string_equal(stile_endpoint_peer(p->endpoint), lane);
  stile_snapshot_free(snapshot);
}

typedef struct etcd {
  char endpoint[32];
  pid_t process;
} etcd;

/// Its ports lie below those that the system picks, so on our own address they are free.
static etcd start_etcd(void) {
  etcd server;
  char clients[64], peers[64], members[80];
  const char* host = private_host();
  sprintf(server.endpoint, "%s:12379", host);
  sprintf(clients, "http://%s:12379", host);
  sprintf(peers, "http://%s:12380", host);
  sprintf(members, "default=%s", peers);
  server.process = fork();
  assert_true(server.process >= 0);
  if (server.process > 0) return server;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  execlp("etcd", "etcd", "--data-dir=data", "--unsafe-no-fsync", "--listen-client-urls", clients,
         "--advertise-client-urls", clients, "--listen-peer-urls", peers,
         "--initial-advertise-peer-urls", peers, "--initial-cluster", members, (char*)NULL);
  perror("etcd (./dev test installs it)");
  _exit(1);
}

static void kill_etcd(etcd server) {
  kill(server.process, SIGKILL);
  waitpid(server.process, NULL, 0);
  assert_int_equal(system("rm -r data"), 0);
}

static void ring_on_outage(void* doorbell, stile_status status, const char* message) {
  if (status == STILE_SYSTEM && strstr(message, "etcd") != NULL) stile_doorbell_ring(doorbell);
}

TEST(a_peer_is_found_by_name_and_stays_in_use_when_etcd_dies) {
  const etcd server = start_etcd();
  const stile_registry_config config = {.endpoints = &(const char*){server.endpoint},
                                        .endpoint_count = 1,
                                        .prefix = "/c/",
                                        .timeout_ms = PATIENCE_NS / 4000000};
  stile_registry* registry;
  char* address;
  OK(stile_registry_open(&config, &registry));
  // Each of these waits a little for a name that never comes, and then says whether etcd is up.
  while (stile_registry_find(registry, "decode", 50000000, &address) == STILE_SYSTEM) {
    assert_int_equal(waitpid(server.process, NULL, WNOHANG), 0);
  }
  FAILS(stile_registry_find(registry, "decode", 0, &address), STILE_NOT_FOUND, "decode");

  stile_doorbell outage = {0};
  stile_claim *claim, *rival;
  OK(stile_registry_claim(registry, p->target, "decode", ring_on_outage, &outage, &claim));
  OK(stile_claim_status(claim));
  FAILS(stile_registry_claim(registry, p->origin, "decode", NULL, NULL, &rival),
        STILE_ACCESS_DENIED, "decode");
  OK(stile_registry_find(registry, "decode", 0, &address));
  assert_string_equal(address, stile_node_address(p->target));
  stile_listing* listing;
  OK(stile_registry_list(registry, &listing));
  assert_int_equal(listing->count, 1);
  assert_string_equal(listing->entries[0].value, address);
  stile_listing_free(listing);
  stile_endpoint_free(p->endpoint);
  OK(stile_registry_connect(registry, p->origin, "decode", PATIENCE_NS, NULL, &p->endpoint));
  assert_string_equal(stile_endpoint_peer(p->endpoint), address);
  stile_text_free(address);
  stile_registry_free(registry);

  kill_etcd(server);
  OK(stile_doorbell_wait(&outage, 0, PATIENCE_NS));
  FAILS(stile_claim_status(claim), STILE_SYSTEM, "etcd");
  OK(stile_add(p->endpoint, stile_handle_at(p->handle, COUNTER), 1, STILE_NO_TAG));
  OK(flushed(p));
  OK(stile_claim_release(claim));
  FAILS(stile_claim_status(claim), STILE_CLOSED, "");
  stile_claim_free(claim);
}

TEST(discovery_refuses_null_and_nonsense) {
  stile_config* config;
  stile_registry* registry;
  stile_listing* listing;
  stile_endpoint* endpoint;
  stile_claim* claim;
  char* text;
  NEEDS(stile_config_on_host, NULL, &config);
  NEEDS(stile_node_resolve, p->origin, NULL, &text);
  NEEDS(stile_node_published, p->origin, NULL, &listing);
  NEEDS(stile_registry_open, NULL, &registry);
  NEEDS(stile_registry_find, NULL, "name", 0, &text);
  NEEDS(stile_registry_connect, NULL, p->origin, "name", 0, NULL, &endpoint);
  NEEDS(stile_registry_list, NULL, &listing);
  NEEDS(stile_registry_claim, NULL, p->origin, "name", NULL, NULL, &claim);
  NEEDS(stile_claim_status, NULL);
  NEEDS(stile_claim_release, NULL);
  REFUSED(stile_registry_open(&(stile_registry_config){NULL, 1}, &registry), "is NULL");
  REFUSED(stile_registry_open(&(stile_registry_config){0}, &registry), "endpoint");
  stile_listing_free(NULL);
  stile_registry_free(NULL);
  stile_claim_free(NULL);
}
