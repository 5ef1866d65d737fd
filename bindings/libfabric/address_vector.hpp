// Peers' addresses by index. A map is a table too: its fi_addr_t are the indices.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "domain.hpp"
#include "spellings.hpp"

namespace stile::fabric {

class RdmEndpoint;

class AddressVector final : public Object<AddressVector, fid_av, FI_CLASS_AV> {
 public:
  static int open(Domain& domain, fi_av_attr& attr, fid_av** out, void* context);
  explicit AddressVector(Domain& domain);

  [[nodiscard]] Domain& domain() const { return *domain_; }

  // These need the domain's lock.

  [[nodiscard]] const Spelling* find(fi_addr_t index) const;
  /// An endpoint that is attached hears of every removal.
  void attach(RdmEndpoint& endpoint) { endpoints_.insert(&endpoint); }
  void detach(RdmEndpoint& endpoint) { endpoints_.erase(&endpoint); }

 private:
  int insert(const void* names, std::size_t count, fi_addr_t* indices, std::uint64_t flags,
             void* errors);
  int insert_text(const char* text, const char* service, fi_addr_t* index, std::uint64_t flags,
                  void* error);
  int insert_names(const void* names, std::size_t count, fi_addr_t* indices, std::uint64_t flags,
                   void* errors, bool by_hand);
  int remove(fi_addr_t* indices, std::size_t count, std::uint64_t flags);
  int look_up(fi_addr_t index, void* name, std::size_t* room);
  fi_addr_t add(Spelling spelling);

  Use<Domain> domain_;
  std::vector<std::optional<Spelling>> addresses_;
  std::set<fi_addr_t> vacant_;
  std::set<RdmEndpoint*> endpoints_;
};

}  // namespace stile::fabric
