#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

stile_status stile_node_start(const stile_config* config, stile_node** node) {
  return guard({cleared(node)}, [&] {
    return hand_out(Node::start(config != nullptr ? config->config : Config()), node);
  });
}

void stile_node_free(stile_node* node) {
  delete node;
}

const char* stile_node_address(const stile_node* node) {
  if (node == nullptr) return nullptr;
  if (const Address& now = node->node.address(); node->latest.load()->first != &now) {
    try {
      const std::lock_guard lock(node->mutex);
      node->latest = &*node->addresses.try_emplace(&now, now.to_string()).first;
    } catch (const std::bad_alloc&) {
      // This call cannot fail, and the address from before still leads to the node.
    }
  }
  return node->latest.load()->second.c_str();
}

stile_status stile_node_register(stile_node* node, void* memory, size_t size_bytes,
                                 stile_rights rights, stile_doorbell* doorbell,
                                 stile_region** region) {
  return guard({node, memory, cleared(region)}, [&] {
    return stile_node_register_at(node, memory, size_bytes, rights, doorbell, 0, region);
  });
}

stile_status stile_node_register_at(stile_node* node, void* memory, size_t size_bytes,
                                    stile_rights rights, stile_doorbell* doorbell,
                                    uint64_t first_offset, stile_region** region) {
  return guard({node, memory, cleared(region)}, [&] {
    return rights_from_c(rights).and_then([&](Rights granted) {
      const std::span bytes(static_cast<std::byte*>(memory), size_bytes);
      return hand_out(node->node.register_region(bytes, granted, from_c(doorbell), first_offset),
                      region);
    });
  });
}

stile_status stile_node_expose(stile_node* node, void* memory, size_t size_bytes, bool readable,
                               stile_exposure** exposure) {
  return guard({node, memory, cleared(exposure)}, [&] {
    const std::span bytes(static_cast<std::byte*>(memory), size_bytes);
    return hand_out(node->node.expose(bytes, readable), exposure);
  });
}

void stile_exposure_free(stile_exposure* exposure) {
  delete exposure;
}

stile_status stile_node_connect(stile_node* node, const char* peer, const stile_queue* queue,
                                stile_endpoint** endpoint) {
  return guard({node, peer, cleared(endpoint)}, [&] {
    return Address::parse(peer).map([&](const Address& address) {
      const CompletionQueue& completions = (queue != nullptr ? *queue : node->queue).queue;
      *endpoint = new stile_endpoint{address.to_string(), node->node.connect(address, completions)};
    });
  });
}

const stile_queue* stile_node_queue(const stile_node* node) {
  return node != nullptr ? &node->queue : nullptr;
}

stile_status stile_node_publish(stile_node* node, const char* name, const char* value) {
  return guard({node, name, value}, [&] { return node->node.publish(name, value); });
}

stile_status stile_node_set_lane_enabled(stile_node* node, unsigned lane, bool enabled) {
  return guard({node}, [&] { return node->node.set_lane_enabled(lane, enabled); });
}

stile_status stile_node_drain(stile_node* node, int64_t timeout_ns) {
  return guard({node}, [&] { return node->node.drain(timeout(timeout_ns)); });
}
