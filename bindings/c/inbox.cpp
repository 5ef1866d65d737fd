#include "boundary.hpp"
#include "objects.hpp"
#include "priority.hpp"

using namespace stile;
using namespace stile::c;

struct stile_inbox {
  Inbox inbox;
};

struct stile_outbox {
  Outbox outbox;
};

// These two are made first, so that running out of memory takes and sends nothing. They have a
// value by the time they are handed out.
struct stile_block {
  Result<Block> block = fail(Errc::closed);
};

struct stile_delivery {
  Result<Delivery> delivery = fail(Errc::closed);
};

namespace {

stile_status report_outcome(const Status& outcome) {
  const bool timed_out = !outcome && outcome.error().code() == Errc::try_again;
  return timed_out ? report_wait(false) : report(outcome);
}

}  // namespace

stile_status stile_inbox_open(stile_node* node, size_t slots, size_t block_bytes, void* memory,
                              stile_doorbell* doorbell, stile_inbox** inbox) {
  return guard({node, cleared(inbox)}, [&] {
    InboxOptions options{slots, block_bytes, {}, from_c(doorbell)};
    if (memory != nullptr) options.memory = {static_cast<std::byte*>(memory), slots * block_bytes};
    return hand_out(Inbox::open(node->node, options), inbox);
  });
}

stile_status stile_inbox_attach(const char* socket, stile_inbox** inbox) {
  return guard({socket, cleared(inbox)}, [&] { return hand_out(Inbox::attach(socket), inbox); });
}

void stile_inbox_close(stile_inbox* inbox) {
  if (inbox != nullptr) inbox->inbox.close();
}

void stile_inbox_free(stile_inbox* inbox) {
  delete inbox;
}

stile_status stile_inbox_receive(const stile_inbox* inbox, int64_t timeout_ns,
                                 stile_block** block) {
  return guard({inbox, cleared(block)}, [&] {
    auto object = std::make_unique<stile_block>();
    object->block = inbox->inbox.receive(timeout(timeout_ns));
    if (!object->block) return report_outcome(tl::unexpected(object->block.error()));
    *block = object.release();
    return report_outcome({});
  });
}

uint64_t stile_block_id(const stile_block* block) {
  return block != nullptr ? block->block->id() : 0;
}

stile_status stile_block_sender(const stile_block* block, stile_address* sender) {
  return guard({block, sender}, [&] {
    *sender = address_to_c(block->block->sender());
    return Status();
  });
}

stile_status stile_block_data(const stile_block* block, void** data, size_t* size_bytes) {
  return guard({block, cleared(data), size_bytes}, [&] {
    return block->block->data().map([&](std::span<std::byte> bytes) {
      *data = bytes.data();
      *size_bytes = bytes.size();
    });
  });
}

stile_status stile_block_release(stile_block* block) {
  return guard({block}, [&] { return block->block->release(); });
}

void stile_block_free(stile_block* block) {
  delete block;
}

stile_status stile_outbox_open(stile_node* node, const char* peer, int64_t deadline_ns,
                               stile_doorbell* doorbell, stile_outbox** outbox) {
  return guard({node, peer, cleared(outbox)}, [&] {
    OutboxOptions options{.doorbell = from_c(doorbell)};
    if (deadline_ns != 0) options.deadline = timeout(deadline_ns);
    const auto open = [&](const Address& to) { return Outbox::open(node->node, to, options); };
    return hand_out(Address::parse(peer).and_then(open), outbox);
  });
}

stile_status stile_outbox_set_priority(stile_outbox* outbox, stile_priority priority) {
  return guard({outbox}, [&] { return outbox->outbox.set_priority(priority_of(priority)); });
}

void stile_outbox_free(stile_outbox* outbox) {
  delete outbox;
}

stile_status stile_outbox_send(stile_outbox* outbox, const void* data, size_t size_bytes,
                               uint64_t id, stile_delivery** delivery) {
  cleared(delivery);
  return guard({outbox}, [&]() -> Status {
    auto object = std::make_unique<stile_delivery>();
    object->delivery = outbox->outbox.send({static_cast<const std::byte*>(data), size_bytes}, id);
    if (!object->delivery) return tl::unexpected(object->delivery.error());
    if (delivery != nullptr) *delivery = object.release();
    return {};
  });
}

stile_status stile_outbox_flush(stile_outbox* outbox, int64_t timeout_ns) {
  return guard({outbox}, [&] { return report_outcome(outbox->outbox.flush(timeout(timeout_ns))); });
}

stile_status stile_outbox_flush_released(stile_outbox* outbox, int64_t timeout_ns, uint64_t* ids,
                                         size_t capacity, size_t* count) {
  return guard({outbox, count, capacity > 0 ? ids : static_cast<void*>(count)}, [&] {
    *count = 0;
    UntilReleased until;
    const Status outcome = outbox->outbox.flush(until, timeout(timeout_ns));
    *count = until.unreleased.size();
    for (std::size_t at = 0; at < capacity && at < *count; ++at) ids[at] = until.unreleased[at].id;
    return report_outcome(outcome);
  });
}

int stile_outbox_state(const stile_outbox* outbox) {
  return outbox != nullptr ? static_cast<int>(outbox->outbox.state()) : 0;
}

stile_status stile_delivery_wait(const stile_delivery* delivery, int64_t timeout_ns) {
  return guard({delivery},
               [&] { return report_outcome(delivery->delivery->wait(timeout(timeout_ns))); });
}

void stile_delivery_cancel(stile_delivery* delivery) {
  if (delivery != nullptr) delivery->delivery->cancel();
}

void stile_delivery_free(stile_delivery* delivery) {
  delete delivery;
}
