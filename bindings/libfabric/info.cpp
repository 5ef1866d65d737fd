#include "info.hpp"

#include <algorithm>
#include <cstring>

#include "provider.hpp"
#include "stile/address.hpp"

namespace stile::fabric {
namespace {

constexpr std::uint64_t kKinds = FI_RMA | FI_ATOMIC;
constexpr std::uint64_t kOriginCaps = FI_READ | FI_WRITE;
constexpr std::uint64_t kTargetCaps = FI_REMOTE_READ | FI_REMOTE_WRITE;
constexpr std::uint64_t kReachCaps = FI_LOCAL_COMM | FI_REMOTE_COMM;
constexpr std::uint64_t kCaps = kKinds | kOriginCaps | kTargetCaps | FI_FENCE | kReachCaps;

/// For the counts that only memory limits.
constexpr std::size_t kPlenty = 1U << 20U;

bool is_ours(const char* name) {
  return name == nullptr || std::strcmp(name, kName) == 0;
}

bool can_meet(const fi_tx_attr& tx) {
  return within(tx.caps, kCaps) && within(tx.op_flags, kOperationFlags) && tx.msg_order == 0 &&
         tx.comp_order == 0 && tx.inject_size <= kMaxInjectBytes && tx.size <= kMaxOperations &&
         tx.iov_limit <= kMaxSegments && tx.rma_iov_limit <= kMaxSegments;
}

// Nothing is ever posted for receiving, so the limits on that bind nobody.
bool can_meet(const fi_rx_attr& rx) {
  return within(rx.caps, kCaps) && rx.msg_order == 0 && rx.comp_order == 0;
}

bool can_meet(const fi_ep_attr& ep) {
  return (ep.type == FI_EP_UNSPEC || ep.type == FI_EP_RDM) && ep.protocol == FI_PROTO_UNSPEC &&
         ep.max_msg_size <= kMaxMessageBytes && ep.max_order_raw_size == 0 &&
         ep.max_order_war_size == 0 && ep.max_order_waw_size == 0 && ep.tx_ctx_cnt <= 1 &&
         ep.rx_ctx_cnt <= 1 && ep.auth_key_size == 0;
}

bool can_meet(const fi_domain_attr& domain) {
  return is_ours(domain.name) && within(domain.caps, kReachCaps) && domain.cq_data_size == 0 &&
         (domain.mr_key_size == 0 || domain.mr_key_size >= sizeof(std::uint64_t)) &&
         domain.max_ep_tx_ctx <= 1 && domain.max_ep_rx_ctx <= 1 && domain.max_ep_stx_ctx == 0 &&
         domain.max_ep_srx_ctx == 0 && domain.mr_iov_limit <= 1 && domain.auth_key_size == 0;
}

bool can_meet(const fi_fabric_attr& fabric) {
  return is_ours(fabric.name);
}

// The lanes come from the configuration, so no address can be asked for.
bool can_meet(const fi_info& hints) {
  const auto absent_or_met = [](const auto* attr) { return attr == nullptr || can_meet(*attr); };
  return within(hints.caps, kCaps) && hints.addr_format == FI_FORMAT_UNSPEC &&
         hints.src_addr == nullptr && hints.dest_addr == nullptr && absent_or_met(hints.tx_attr) &&
         absent_or_met(hints.rx_attr) && absent_or_met(hints.ep_attr) &&
         absent_or_met(hints.domain_attr) && absent_or_met(hints.fabric_attr);
}

/// A key is the right to use a region, so Stile draws it: an application that insists on
/// choosing its own is turned down.
std::optional<int> choose_mr_mode(std::uint32_t version, const fi_domain_attr* wanted) {
  const bool legacy = version < FI_VERSION(1, 5);
  if (wanted == nullptr) return legacy ? kBasicRegions : FI_MR_PROV_KEY;
  if (wanted->mr_mode == kBasicRegions || (legacy && wanted->mr_mode == 0)) {
    return kBasicRegions;
  }
  if ((wanted->mr_mode & FI_MR_PROV_KEY) == 0) return std::nullopt;
  return wanted->mr_mode & (FI_MR_PROV_KEY | FI_MR_VIRT_ADDR);
}

std::uint64_t reach_of(const Config& config) {
  const bool local = std::ranges::all_of(config.lanes, [](const LaneConfig& lane) {
    const auto socket = SocketAddress::parse(lane.listen);
    return socket && socket->is_loopback();
  });
  return local ? FI_LOCAL_COMM : kReachCaps;
}

/// Of each group, those that were asked for; or all of it, if none was.
std::uint64_t choose_caps(std::uint64_t wanted) {
  const auto of = [wanted](std::uint64_t group) {
    return (wanted & group) != 0 ? wanted & group : group;
  };
  return of(kKinds) | of(kOriginCaps | kTargetCaps) | FI_FENCE;
}

fi_domain_attr describe_domain(const fi_domain_attr& wanted, int mr_mode, std::uint64_t reach) {
  return {.name = const_cast<char*>(kName),
          .threading = wanted.threading == FI_THREAD_UNSPEC ? FI_THREAD_SAFE : wanted.threading,
          .control_progress = FI_PROGRESS_AUTO,
          .data_progress = FI_PROGRESS_AUTO,
          .resource_mgmt = FI_RM_ENABLED,
          .av_type = wanted.av_type,
          .mr_mode = mr_mode,
          .mr_key_size = sizeof(std::uint64_t),
          .cq_cnt = kPlenty,
          .ep_cnt = kPlenty,
          .tx_ctx_cnt = kPlenty,
          .rx_ctx_cnt = kPlenty,
          .max_ep_tx_ctx = 1,
          .max_ep_rx_ctx = 1,
          .cntr_cnt = kPlenty,
          .mr_iov_limit = 1,
          .caps = reach,
          .max_err_data = kMaxErrorBytes,
          .mr_cnt = kPlenty};
}

fi_info* describe(const fi_info& hints, int mr_mode, std::uint64_t reach) {
  const std::uint64_t caps = choose_caps(hints.caps);
  fi_tx_attr tx{.caps = caps & ~kTargetCaps,
                .op_flags = hints.tx_attr != nullptr ? hints.tx_attr->op_flags : 0,
                .inject_size = kMaxInjectBytes,
                .size = kMaxOperations,
                .iov_limit = kMaxSegments,
                .rma_iov_limit = kMaxSegments};
  fi_rx_attr rx = hints.rx_attr != nullptr ? *hints.rx_attr : fi_rx_attr{};
  rx.caps = caps & (kKinds | kTargetCaps);
  rx.mode = 0;
  fi_ep_attr ep{
      .type = FI_EP_RDM, .max_msg_size = kMaxMessageBytes, .tx_ctx_cnt = 1, .rx_ctx_cnt = 1};
  fi_domain_attr domain = describe_domain(
      hints.domain_attr != nullptr ? *hints.domain_attr : fi_domain_attr{}, mr_mode, reach);
  fi_fabric_attr fabric{.name = const_cast<char*>(kName)};
  const fi_info info{.caps = caps | reach,
                     .tx_attr = &tx,
                     .rx_attr = &rx,
                     .ep_attr = &ep,
                     .domain_attr = &domain,
                     .fabric_attr = &fabric};
  return fi_dupinfo(&info);
}

}  // namespace

int get_info(std::uint32_t version, const char* node, const char* service, std::uint64_t /*flags*/,
             const fi_info* hints, fi_info** out) {
  const fi_info wanted = hints != nullptr ? *hints : fi_info{};
  const std::optional<int> mr_mode = choose_mr_mode(version, wanted.domain_attr);
  if (node != nullptr || service != nullptr || !mr_mode || !can_meet(wanted)) return -FI_ENODATA;

  const Result<Config> config = load_config();
  if (!config) {
    warn(config.error().message());
    return -FI_ENODATA;
  }
  const std::uint64_t reach = reach_of(*config);
  const std::uint64_t domain_caps = wanted.domain_attr != nullptr ? wanted.domain_attr->caps : 0;
  if (!within((wanted.caps | domain_caps) & kReachCaps, reach)) {
    warn("every lane is on loopback; FI_REMOTE_COMM needs others, from FI_STILE_CONFIG");
    return -FI_ENODATA;
  }
  *out = describe(wanted, *mr_mode, reach);
  return *out != nullptr ? FI_SUCCESS : -FI_ENOMEM;
}

}  // namespace stile::fabric
