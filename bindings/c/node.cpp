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
  return node != nullptr ? node->address.c_str() : nullptr;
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
