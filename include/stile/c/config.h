// A node's settings, and the key of its cluster.
#pragma once

#include "stile/c/status.h"

STILE_BEGIN_C

/// The secret that the nodes of one cluster share. It never crosses the network.
typedef struct stile_cluster_key {
  uint8_t bytes[32];
} stile_cluster_key;

stile_status stile_cluster_key_generate(stile_cluster_key* key);
/// Reads a file of 64 hexadecimal digits, as `stile keygen` writes.
stile_status stile_cluster_key_load(const char* file, stile_cluster_key* key);
/// Creates the file, readable by its owner alone. Never overwrites one.
stile_status stile_cluster_key_save(const stile_cluster_key* key, const char* file);

/// Read once, by stile_node_start(), which is also what judges the values.
typedef struct stile_config stile_config;

/// The defaults: three fabric lanes and a fallback, on loopback, without a key.
stile_status stile_config_new(stile_config** config);
/// The defaults, with all four lanes on "host" or "host:port". The first lane gets the
/// port and the rest get free ones, which peers learn from stile_node_resolve().
stile_status stile_config_on_host(const char* host_port, stile_config** config);
/// Reads TOML (docs/agent.md lists the keys). A relative `key_file` is taken from
/// `directory`, or from the working directory if that is NULL.
stile_status stile_config_parse(const char* toml, const char* directory, stile_config** config);
stile_status stile_config_load(const char* file, stile_config** config);
void stile_config_free(stile_config* config);

typedef struct stile_lane_config {
  /// "host:port", "%interface:port" or "subnet/bits:port"; port 0 picks a free one.
  const char* listen;
  const char* advertise;  ///< What peers should dial, or NULL for `listen`.
  bool fallback;
} stile_lane_config;

/// Replaces all the lanes. They are paired with a peer's by kind, then subnet, then order.
stile_status stile_config_set_lanes(stile_config* config, const stile_lane_config* lanes,
                                    size_t count);

/// Which cores may move the bytes of one of those lanes, as a list such as "0-7,16-23". NULL is
/// the default: those of its card's NUMA node.
stile_status stile_config_set_lane_cores(stile_config* config, size_t lane, const char* cores);

/// The RDMA device of one of those lanes (docs/rdma.md): "auto", "mlx5_0" or "mlx5_0:1". NULL is
/// the default: none.
stile_status stile_config_set_lane_rdma(stile_config* config, size_t lane, const char* device);
/// Beyond so many RDMA connections, further ones use TCP.
stile_status stile_config_set_max_queue_pairs(stile_config* config, size_t queue_pairs);
/// Whether a peer on this host may read payload straight from this process's memory
/// (docs/same-host.md). By default it may.
stile_status stile_config_set_movers(stile_config* config, bool movers);

/// It takes the place of any key file. NULL removes both.
stile_status stile_config_set_key(stile_config* config, const stile_cluster_key* key);

/// A file with a key on each line, in place of any key. The node dials with the first, accepts them
/// all, and follows the file as it changes. With neither, it is the file that STILE_KEY_FILE names.
stile_status stile_config_set_key_file(stile_config* config, const char* file);

/// Allows listening beyond loopback without a key.
stile_status stile_config_set_insecure(stile_config* config, bool insecure);

/// Encrypts every connection of the node, and not only fallbacks beyond loopback. It needs a key.
stile_status stile_config_set_encrypt(stile_config* config, bool encrypt);

/// A range such as "7000-7063", from which lanes whose port is 0 take theirs.
stile_status stile_config_set_ports(stile_config* config, const char* ports);

/// The cards that this process prefers, such as "eth1,mlx5_2". Lanes on others become fallbacks.
stile_status stile_config_set_cards(stile_config* config, const char* cards);

/// The most threads that may move bytes; 0 is as many as the process has cores.
stile_status stile_config_set_io_threads(stile_config* config, unsigned threads);

/// How long an I/O thread keeps looking for work before it sleeps.
stile_status stile_config_set_busy_poll(stile_config* config, int64_t duration_us);

/// Connections on each fabric lane while a backlog lasts, up to 16 in all; 0 follows the load.
stile_status stile_config_set_streams(stile_config* config, unsigned streams);

/// The DSCP, from 0 to 63, of the packets that this node sends for each stile_priority.
stile_status stile_config_set_dscp(stile_config* config, unsigned urgent, unsigned normal,
                                   unsigned bulk);

/// Ignored, since no page is lent to the kernel any more. Movers do what this was for.
typedef int stile_zero_copy;
enum { STILE_ZERO_COPY_AUTOMATIC, STILE_ZERO_COPY_NEVER, STILE_ZERO_COPY_ALWAYS };
stile_status stile_config_set_zero_copy(stile_config* config, stile_zero_copy when);

/// Operations that one endpoint may have outstanding before it says STILE_TRY_AGAIN.
stile_status stile_config_set_queue_depth(stile_config* config, size_t operations);

/// Beyond this many connections the node closes idle ones. 0 is three quarters of
/// the process's limit on descriptors.
stile_status stile_config_set_max_connections(stile_config* config, size_t connections);

STILE_END_C
