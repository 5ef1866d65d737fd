#include <poll.h>
#include <stdlib.h>

#include "support.h"

TEST(a_notification_follows_its_block_and_names_its_sender) {
  uint8_t* block = malloc(BLOCK_BYTES);
  stile_piece pieces[PIECES];
  stile_notifications* notifications;
  stile_notification note;
  char* sender;
  OK(stile_notifications_open(p->target, &notifications));
  fill(block, 1);
  split(block, p->handle, pieces);
  OK(stile_put_batch(p->endpoint, pieces, PIECES, STILE_NO_TAG));
  OK(stile_notify(p->endpoint, "request 7", 9, STILE_NO_TAG));

  OK(stile_notifications_receive(notifications, PATIENCE_NS, &note));
  assert_memory_equal(p->inbox->block, block, BLOCK_BYTES);
  assert_int_equal(note.size_bytes, 9);
  assert_memory_equal(note.data, "request 7", 9);
  OK(stile_address_format(&note.sender, &sender));
  assert_string_equal(sender, stile_node_address(p->origin));
  stile_text_free(sender);
  FAILS(stile_notifications_receive(notifications, 0, &note), STILE_TIMED_OUT, "");

  OK(flushed(p));
  stile_notifications_free(notifications);
  free(block);
}

TEST(the_descriptor_of_notifications_is_readable_while_one_waits) {
  stile_notifications* notifications;
  stile_notification note;
  struct pollfd watched = {.events = POLLIN};
  OK(stile_notifications_open(p->target, &notifications));
  OK(stile_notifications_descriptor(notifications, &watched.fd));
  OK(stile_notify(p->endpoint, NULL, 0, 3));
  OK(completion_of(p->origin, 3).status);
  assert_int_equal(stile_notifications_size(notifications), 1);
  assert_int_equal(poll(&watched, 1, 0), 1);
  OK(stile_notifications_receive(notifications, 0, &note));
  assert_int_equal(note.size_bytes, 0);
  assert_int_equal(poll(&watched, 1, 0), 0);
  stile_notifications_free(notifications);
}

TEST(notifications_refuse_null_and_what_is_too_long) {
  stile_notifications* notifications;
  stile_notification note;
  int descriptor;
  REFUSED(stile_notify(p->endpoint, p->inbox, STILE_MAX_NOTIFICATION_BYTES + 1, 0), "4096");
  REFUSED(stile_notify(p->endpoint, NULL, 1, 0), "NULL");
  NEEDS(stile_notify, NULL, "", 0, 0);
  NEEDS(stile_notifications_open, NULL, &notifications);
  NEEDS(stile_notifications_receive, NULL, 0, &note);
  NEEDS(stile_notifications_descriptor, NULL, &descriptor);
  assert_int_equal(stile_notifications_size(NULL), 0);
  stile_notifications_free(NULL);
}
