#include <vector>

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

namespace {

/// What the caller sees, followed by all that it points to.
class OwnedListing : public stile_listing {
 public:
  explicit OwnedListing(Publications texts) : stile_listing{}, texts_(std::move(texts)) {
    for (const auto& [name, value] : texts_) entries_.push_back({name.c_str(), value.c_str()});
    entries = entries_.data();
    count = entries_.size();
  }

 private:
  Publications texts_;
  std::vector<stile_entry> entries_;
};

}  // namespace

stile_listing* stile::c::new_listing(Publications texts) {
  return new OwnedListing(std::move(texts));
}

void stile_listing_free(stile_listing* listing) {
  delete static_cast<OwnedListing*>(listing);
}

stile_status stile_node_resolve(stile_node* node, const char* host_port, char** address) {
  return guard({node, host_port, cleared(address)}, [&] {
    return hand_out_text(node->node.resolve(host_port).map(&Address::to_string), address);
  });
}

stile_status stile_node_lookup(stile_node* node, const char* peer, const char* name, char** value) {
  return guard({node, peer, name, cleared(value)}, [&] {
    return Address::parse(peer).and_then([&](const Address& address) {
      return hand_out_text(node->node.lookup(address, name), value);
    });
  });
}

stile_status stile_node_published(stile_node* node, const char* peer, stile_listing** listing) {
  return guard({node, peer, cleared(listing)}, [&] {
    return Address::parse(peer)
        .and_then([&](const Address& address) { return node->node.published(address); })
        .map([&](Publications texts) { *listing = new_listing(std::move(texts)); });
  });
}
