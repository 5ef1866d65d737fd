// Inboxes and outboxes.
#include "support.h"

static uint8_t sent[BLOCK_BYTES];

TEST(a_block_goes_from_an_outbox_to_an_inbox_and_is_released_once) {
  stile_inbox* box;
  stile_outbox* outbox;
  stile_delivery* held;
  stile_block* block;
  stile_address sender;
  stile_address origin;
  void* data;
  size_t size_bytes;
  fill(sent, 1);
  REFUSED(stile_inbox_open(p->target, 0, BLOCK_BYTES, NULL, NULL, &box), "slots");
  FAILS(stile_inbox_attach("/dev/null/inbox", &box), STILE_SYSTEM, "/dev/null/inbox");
  OK(stile_inbox_open(p->target, 1, BLOCK_BYTES, NULL, NULL, &box));
  FAILS(stile_inbox_receive(box, 0, &block), STILE_TIMED_OUT, "");
  OK(stile_outbox_open(p->origin, stile_node_address(p->target), 0, NULL, &outbox));
  REFUSED(stile_outbox_send(outbox, NULL, 1, 6, &held), "null pointer");
  OK(stile_outbox_send(outbox, sent, BLOCK_BYTES, 7, NULL));
  OK(stile_outbox_flush(outbox, PATIENCE_NS));
  assert_int_equal(stile_outbox_state(outbox), STILE_TRANSFER_DONE);

  OK(stile_outbox_send(outbox, NULL, 0, 8, &held));
  FAILS(stile_outbox_flush(outbox, 1000), STILE_TIMED_OUT, "");
  stile_delivery_cancel(held);
  FAILS(stile_delivery_wait(held, 0), STILE_CANCELLED, "has not arrived");
  stile_outbox_free(outbox);
  stile_delivery_free(held);

  stile_inbox_close(box);
  OK(stile_inbox_receive(box, 0, &block));
  assert_int_equal(stile_block_id(block), 7);
  OK(stile_block_sender(block, &sender));
  OK(stile_address_parse(stile_node_address(p->origin), &origin));
  assert_int_equal(sender.incarnation, origin.incarnation);
  OK(stile_block_data(block, &data, &size_bytes));
  assert_int_equal(size_bytes, BLOCK_BYTES);
  assert_memory_equal(data, sent, BLOCK_BYTES);
  OK(stile_block_release(block));
  REFUSED(stile_block_release(block), "released already");
  REFUSED(stile_block_data(block, &data, &size_bytes), "released already");
  assert_null(data);
  stile_block_free(block);
  FAILS(stile_inbox_receive(box, STILE_FOREVER, &block), STILE_CLOSED, "closed");
  NEEDS(stile_inbox_receive, NULL, 0, &block);
  stile_inbox_free(box);
}

TEST(a_flush_names_the_blocks_that_were_never_released) {
  stile_inbox* box;
  stile_outbox* outbox;
  stile_block* block;
  uint64_t ids[2] = {0, 0};
  size_t count;
  OK(stile_inbox_open(p->target, 8, 8, NULL, NULL, &box));
  OK(stile_outbox_open(p->origin, stile_node_address(p->target), 0, NULL, &outbox));
  for (uint64_t id = 1; id <= 3; ++id) OK(stile_outbox_send(outbox, sent, 8, id, NULL));
  OK(stile_outbox_flush(outbox, PATIENCE_NS));
  FAILS(stile_outbox_flush_released(outbox, 0, NULL, 0, &count), STILE_TIMED_OUT, "");
  assert_int_equal(count, 3);
  OK(stile_inbox_receive(box, 0, &block));
  stile_block_free(block);
  stile_inbox_free(box);
  FAILS(stile_outbox_flush_released(outbox, PATIENCE_NS, ids, 1, &count), STILE_CLOSED, "ids 2, 3");
  assert_int_equal(count, 2);
  assert_int_equal(ids[0], 2);
  assert_int_equal(ids[1], 0);
  OK(stile_outbox_flush_released(outbox, PATIENCE_NS, NULL, 0, &count));
  stile_outbox_free(outbox);
}
