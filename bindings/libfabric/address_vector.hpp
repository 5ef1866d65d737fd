// Peers' addresses by index. A map is a table too: its fi_addr_t are the indices.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "domain.hpp"
#include "name.hpp"

namespace stile::fabric {

class RdmEndpoint;

class AddressVector final : public Object<AddressVector, fid_av, FI_CLASS_AV> {
 public:
  static int open(Domain& domain, fi_av_attr& attr, fid_av** out, void* context);
  explicit AddressVector(Domain& domain);

  [[nodiscard]] Domain& domain() const { return *domain_; }

  // These need the domain's lock.

  [[nodiscard]] const Spelling* find(fi_addr_t index) const;
  [[nodiscard]] std::size_t size() const { return addresses_.size() - vacant_.size(); }
  /// Counts insertions.
  [[nodiscard]] std::uint64_t edition() const { return edition_; }
  /// Whether, since that edition, one of its sockets has come to be in two addresses that do not
  /// name the same process. One of them may have succeeded the other.
  [[nodiscard]] bool is_contested(const Address& address, std::uint64_t since) const;
  /// The last edition in which any has.
  [[nodiscard]] std::uint64_t last_contest() const { return last_contest_; }
  /// An endpoint that is attached hears of every removal.
  void attach(RdmEndpoint& endpoint) { endpoints_.insert(&endpoint); }
  void detach(RdmEndpoint& endpoint) { endpoints_.erase(&endpoint); }

 private:
  struct SocketUse {
    std::size_t addresses = 0;
    std::uint64_t process = 0;       ///< That the last of them names.
    std::uint64_t contested_in = 0;  ///< An edition.
  };
  using SocketKey = std::pair<decltype(SocketAddress::ip), std::uint16_t>;

  int insert(const void* names, std::size_t count, fi_addr_t* indices, std::uint64_t flags,
             void* errors);
  int insert_text(const char* text, const char* service, fi_addr_t* index, std::uint64_t flags,
                  void* error);
  /// `spell` gives each in turn, or nothing for one that is not valid.
  int insert_each(std::size_t count, fi_addr_t* indices, std::uint64_t flags, void* errors,
                  const auto& spell);
  int remove(fi_addr_t* indices, std::size_t count, std::uint64_t flags);
  int look_up(fi_addr_t index, void* name, std::size_t* room);
  fi_addr_t add(Spelling spelling);

  Use<Domain> domain_;
  std::vector<std::optional<Spelling>> addresses_;
  std::set<fi_addr_t> vacant_;
  std::map<SocketKey, SocketUse> sockets_;
  std::uint64_t edition_ = 0;
  std::uint64_t last_contest_ = 0;
  std::set<RdmEndpoint*> endpoints_;
};

}  // namespace stile::fabric
