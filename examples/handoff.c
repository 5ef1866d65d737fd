// Hands a 2 MiB block from one node to another, with one of the lanes dead. Both nodes
// are in this process, but the sender knows only the receiver's address.
#include <stdio.h>
#include <stdlib.h>
#include <stile.h>
#include <string.h>

enum { PIECES = 32, PIECE_BYTES = 65536, BLOCK_BYTES = PIECES * PIECE_BYTES };
static const int64_t timeout_ns = 10000000000;

static char block[BLOCK_BYTES];
static struct {
  char block[BLOCK_BYTES];
  uint64_t counter;
} inbox;

static void must(stile_status status) {
  if (status == STILE_OK) return;
  fprintf(stderr, "%s: %s\n", stile_status_name(status), stile_last_error());
  _Exit(1);
}

static void send_block(const char* receiver) {
  stile_node* node;
  stile_endpoint* peer;
  char* text;
  stile_handle handle;
  must(stile_node_start(NULL, &node));  // Four lanes on loopback.
  must(stile_node_lookup(node, receiver, "inbox", &text));
  must(stile_handle_parse(text, &handle));
  stile_text_free(text);
  must(stile_node_connect(node, receiver, NULL, &peer));

  const stile_fault kill = {.action = STILE_FAULT_KILL, .lane = 1, .duration_us = STILE_FOREVER};
  must(stile_node_inject(node, &kill));

  // None of these calls waits. The pieces spread over the lanes, and land in any order.
  for (size_t at = 0; at < BLOCK_BYTES; at += PIECE_BYTES) {
    must(stile_put(peer, block + at, PIECE_BYTES, stile_handle_at(handle, at), STILE_NO_TAG));
  }
  stile_fence(peer);
  must(stile_add(peer, stile_handle_at(handle, BLOCK_BYTES), 1, /*tag=*/1));

  stile_completion done;  // It speaks for the puts too, and always comes.
  stile_queue_wait(stile_node_queue(node), &done, 1, STILE_FOREVER);
  if (done.status != STILE_OK) must(stile_endpoint_error(peer));
  stile_endpoint_free(peer);
  stile_node_free(node);
}

int main(void) {
  stile_node* node;
  stile_region* region;
  char* handle;
  must(stile_node_start(NULL, &node));
  must(stile_node_register(node, &inbox, sizeof inbox, STILE_RIGHTS_ALL, NULL, &region));
  must(stile_handle_format(stile_region_handle(region), &handle));
  must(stile_node_publish(node, "inbox", handle));
  stile_text_free(handle);

  memset(block, 0x5a, sizeof block);
  send_block(stile_node_address(node));

  // Once the counter has moved, every piece is there.
  must(stile_region_wait_until(region, BLOCK_BYTES, 1, timeout_ns));
  const bool whole = memcmp(inbox.block, block, BLOCK_BYTES) == 0;
  puts(whole ? "received the whole block" : "something went wrong");
  stile_region_free(region);
  stile_node_free(node);
  return whole ? 0 : 1;
}
