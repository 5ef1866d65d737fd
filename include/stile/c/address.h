// Where a node can be reached. Calls take and give addresses as text: the lanes
// in order, joined by commas, with a plus sign before a fallback lane.
//
//     10.0.0.1:7000,10.0.1.1:7000,10.0.2.1:7000,+192.168.0.1:7000
//
// One that a node gives out also names its process, by "@" and 16 hexadecimal digits at the end.
// Only programs that build addresses or take them apart need this header.
#pragma once

#include "stile/c/status.h"

STILE_BEGIN_C

#define STILE_MAX_LANES 16

typedef struct stile_socket_address {
  uint8_t ip[16];  ///< IPv6, or IPv4 mapped into it (::ffff:a.b.c.d).
  uint16_t port;
} stile_socket_address;

typedef struct stile_lane_address {
  stile_socket_address socket;
  bool fallback;  ///< Carries data only while no fabric lane is known to deliver it.
} stile_lane_address;

typedef struct stile_address {
  size_t lane_count;
  stile_lane_address lanes[STILE_MAX_LANES];
  uint64_t incarnation;  ///< Of the process that gave it out, or zero for whoever has these lanes.
} stile_address;

/// Reads "host:port". For a host name it may wait for the system's resolver.
stile_status stile_socket_address_resolve(const char* text, stile_socket_address* address);

/// Numeric addresses only, so it never waits.
stile_status stile_address_parse(const char* text, stile_address* address);

/// Refuses an address that no peer could dial. Free the text with stile_text_free().
stile_status stile_address_format(const stile_address* address, char** text);

STILE_END_C
