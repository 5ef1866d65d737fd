// One opening of a rail's device. A card that is reset or removed is opened anew, as another.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "lanes/rdma/device.hpp"
#include "os/pages.hpp"
#include "values/bytes.hpp"

namespace stile::movers::verbs {

/// A range that is exposed, and what it takes to pin it for any card.
struct Memory {
  MutableBytes bytes;
  bool readable = false;
  /// If it is a GPU's. A completion may then overtake the card's writes to it. The driver's word
  /// against that covers only that GPU's own kernels, and not another GPU or another card.
  std::optional<int> device{};
  /// A file system would not learn of a card's writes to it, so the CPU makes them.
  bool is_on_disk = false;
};

/// A byte of a GPU's. Once the card has read it, that card's earlier writes to that GPU are there.
struct Flush {
  int device = 0;
  std::uint64_t address = 0;
  std::uint32_t key = 0;
};

/// Any thread may use it.
class Card {
 public:
  struct Pin {
    lanes::rdma::Owned<ibv_mr> memory;
    bool is_writable = false;
    lanes::rdma::Owned<ibv_mr> for_flushes{};
  };

  [[nodiscard]] static Result<std::shared_ptr<Card>> open(const lanes::rdma::DeviceName& name,
                                                          const SocketAddress& local,
                                                          std::function<void()> on_loss);
  explicit Card(std::shared_ptr<lanes::rdma::Device> device);

  /// It takes a while. The result must not outlast this.
  [[nodiscard]] Result<Pin> pin(const Memory& memory) const;

  [[nodiscard]] lanes::rdma::Device& device() const { return *device_; }
  /// It goes only once the kernel has destroyed every queue pair of a card that is being removed.
  [[nodiscard]] const lanes::rdma::Entry& last_entry() const { return last_entry_; }
  [[nodiscard]] std::uint8_t most_reads() const { return most_reads_; }

  /// A flush needs a key that can read. No peer's queue pair is in this domain, so none can use it.
  [[nodiscard]] ibv_pd* flush_domain() const { return flush_domain_.get(); }
  /// Where flushes put the byte that they read.
  [[nodiscard]] ibv_sge sink() const;

 private:
  const std::shared_ptr<lanes::rdma::Device> device_;
  const lanes::rdma::Entry last_entry_;
  const std::uint8_t most_reads_;
  lanes::rdma::Owned<ibv_pd> flush_domain_;
  const MappedPages sink_{1, false};  // Children may go without all of its page.
  lanes::rdma::Owned<ibv_mr> sink_pin_;
};

}  // namespace stile::movers::verbs
