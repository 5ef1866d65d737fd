// The NIXL backend named STILE: NIXL's types and status codes, over src/nixl.
#include <backend/backend_plugin.h>

#include <stdexcept>

#include "nixl/request.hpp"
#include "nixl/unguarded_engines.hpp"
#include "stile/monitoring.hpp"

namespace stile::nixl {
namespace {

/// It is never NIXL_ERR_REMOTE_DISCONNECT for silence, which may pass: NIXL may then forget the
/// peer. Nor for peer_restarted, which a process that has only forgotten us gives too.
nixl_status_t report(const Error& error) {
  NIXL_ERROR << "STILE: " << error.message();
  switch (error.code()) {
    case Errc::invalid_argument:
      return NIXL_ERR_INVALID_PARAM;
    case Errc::not_found:
      return NIXL_ERR_NOT_FOUND;
    case Errc::access_denied:
      return NIXL_ERR_NOT_ALLOWED;
    case Errc::try_again:
      return NIXL_ERR_REPOST_ACTIVE;
    case Errc::cancelled:
      return NIXL_ERR_CANCELED;
    default:
      return NIXL_ERR_BACKEND;
  }
}

template <typename T>
nixl_status_t report(const Result<T>& result) {
  return result ? NIXL_SUCCESS : report(result.error());
}

/// For a constructor, whose exception NIXL logs.
template <typename T>
T or_throw(Result<T> result) {
  if (!result) throw std::runtime_error(std::string(result.error().message()));
  return std::move(*result);
}

struct Memory : nixlBackendMD {
  Memory(bool is_local, const Registration& what, std::vector<FileWindow> files,
         std::shared_ptr<const Peer> whose)
      : nixlBackendMD(is_local),
        registration(what),
        windows(std::move(files)),
        owner(std::move(whose)) {}

  static const Memory& of(const nixlBackendMD* memory) {
    return *static_cast<const Memory*>(memory);
  }

  Registration registration;
  std::vector<FileWindow> windows;
  std::shared_ptr<const Peer> owner;
};

struct Handle : nixlBackendReqH {
  explicit Handle(std::shared_ptr<const Plan> plan) : request(std::move(plan)) {}

  static Request& of(nixlBackendReqH* handle) { return static_cast<Handle*>(handle)->request; }

  Request request;
};

Result<std::shared_ptr<const Plan>> plan(nixl_xfer_op_t operation, const nixl_meta_dlist_t& local,
                                         const nixl_meta_dlist_t& remote,
                                         const std::shared_ptr<const Peer>& peer) {
  if (local.descCount() != remote.descCount()) {
    return fail(Errc::invalid_argument, "the two lists of descriptors differ in length");
  }
  Planner planner(operation == NIXL_WRITE ? Operation::write : Operation::read, peer);
  for (int at = 0; at < local.descCount(); ++at) {
    const nixlMetaDesc& here = local[at];
    const nixlMetaDesc& there = remote[at];
    const Memory& ours = Memory::of(here.metadataP);
    const Memory& theirs = Memory::of(there.metadataP);
    if (theirs.owner != peer) {
      return fail(Errc::not_found, "the descriptors are of an agent that has been removed");
    }
    const Status added = planner.add({ours.registration, here.addr, here.len, ours.windows},
                                     {theirs.registration, there.addr, there.len, theirs.windows});
    if (!added) return tl::unexpected(added.error());
  }
  return planner.finish();
}

class Engine : public nixlBackendEngine {
 public:
#if NIXL_PLUGIN_API_VERSION >= 5
  explicit Engine(const nixlBackendInitParams* parameters)
      : nixlBackendEngine(parameters, nixl_backend_capability_t::REMOTE |
                                          nixl_backend_capability_t::LOCAL |
                                          nixl_backend_capability_t::NOTIF |
                                          nixl_backend_capability_t::XFER_CANCEL) {}

  void cancelXfer(nixlBackendReqH* handle) const override {
    Handle::of(handle).cancel();
  }
#else
  explicit Engine(const nixlBackendInitParams* parameters) : nixlBackendEngine(parameters) {}

  bool supportsRemote() const override {
    return true;
  }
  bool supportsLocal() const override {
    return true;
  }
  bool supportsNotif() const override {
    return true;
  }
#endif

  static nixl_mem_list_t memory_types() {
    return {DRAM_SEG, VRAM_SEG};
  }
  nixl_mem_list_t getSupportedMems() const override {
    return memory_types();
  }

  nixl_status_t getConnInfo(std::string& bytes) const override {
    return describe({}, {}, bytes);
  }

  nixl_status_t loadRemoteConnInfo(const std::string& agent, const std::string& bytes) override {
    return report(decode(agent, bytes, 0).and_then([this](const Metadata& metadata) {
      return backend_->add_peer(metadata);
    }));
  }

  /// Lanes connect when there is work for them.
  nixl_status_t connect(const std::string& agent) override {
    return report(backend_->find_peer(agent));
  }

  nixl_status_t disconnect(const std::string& agent) override {
    backend_->remove_peer(agent);
    return NIXL_SUCCESS;
  }

  nixl_status_t registerMem(const nixlBlobDesc& memory, const nixl_mem_t& /*type*/,
                            nixlBackendMD*& out) override {
    return report(backend_->register_memory(memory.addr, memory.len).map([&](Registration made) {
      out =
          new Memory(true, made, backend_->windows_in({memory.addr, memory.len}), backend_->self());
    }));
  }

  nixl_status_t deregisterMem(nixlBackendMD* memory) override {
    const std::unique_ptr<nixlBackendMD> owned(memory);
    return report(backend_->deregister_memory(Memory::of(memory).registration.key));
  }

  nixl_status_t getPublicData(const nixlBackendMD* memory, std::string& bytes) const override {
    return describe({Memory::of(memory).registration}, Memory::of(memory).windows, bytes);
  }

  nixl_status_t loadRemoteMD(const nixlBlobDesc& memory, const nixl_mem_t& /*type*/,
                             const std::string& agent, nixlBackendMD*& out) override {
    const Result<Metadata> metadata = decode(agent, memory.metaInfo, 1);
    if (!metadata) return report(metadata);
    return report(backend_->add_peer(*metadata).map([&](const std::shared_ptr<const Peer>& peer) {
      out = new Memory(false, metadata->registrations.front(), metadata->windows, peer);
    }));
  }

  nixl_status_t loadLocalMD(nixlBackendMD* memory, nixlBackendMD*& out) override {
    const Memory& local = Memory::of(memory);
    out = new Memory(false, local.registration, local.windows, backend_->self());
    return NIXL_SUCCESS;
  }

  nixl_status_t unloadMD(nixlBackendMD* memory) override {
    delete memory;
    return NIXL_SUCCESS;
  }

  nixl_status_t prepXfer(const nixl_xfer_op_t& operation, const nixl_meta_dlist_t& local,
                         const nixl_meta_dlist_t& remote, const std::string& agent,
                         nixlBackendReqH*& handle,
                         const nixl_opt_b_args_t* /*options*/) const override {
    const auto peer = backend_->find_peer(agent);
    if (!peer) return report(peer);
    return report(plan(operation, local, remote, *peer).map([&](std::shared_ptr<const Plan> made) {
      handle = new Handle(std::move(made));
    }));
  }

  nixl_status_t postXfer(const nixl_xfer_op_t& /*operation*/, const nixl_meta_dlist_t& /*local*/,
                         const nixl_meta_dlist_t& /*remote*/, const std::string& /*agent*/,
                         nixlBackendReqH*& handle,
                         const nixl_opt_b_args_t* options) const override {
    std::optional<std::string_view> message;
    if (options != nullptr && options->hasNotif) message = options->notifMsg;
    const Status posted = Handle::of(handle).post(*backend_, message);
    return posted ? NIXL_IN_PROG : report(posted);
  }

  nixl_status_t checkXfer(nixlBackendReqH* handle) const override {
    const Result<bool> done = Handle::of(handle).check();
    return done && !*done ? NIXL_IN_PROG : report(done);
  }

  nixl_status_t releaseReqH(nixlBackendReqH* handle) const override {
    Handle::of(handle).abort();
    delete handle;
    return NIXL_SUCCESS;
  }

  nixl_status_t genNotif(const std::string& agent, const std::string& message) const override {
    return report(backend_->send(agent, message));
  }

  nixl_status_t getNotifs(notif_list_t& messages) override {
    backend_->receive(messages);
    return NIXL_SUCCESS;
  }

 private:
  nixl_status_t describe(std::vector<Registration> registrations, std::vector<FileWindow> windows,
                         std::string& bytes) const {
    return report(backend_->metadata().map([&](Metadata metadata) {
      metadata.registrations = std::move(registrations);
      metadata.windows = std::move(windows);
      bytes = metadata.encode();
    }));
  }

  static Result<Metadata> decode(const std::string& agent, std::string_view bytes,
                                 std::size_t registrations) {
    Result<Metadata> metadata = Metadata::decode(bytes);
    if (metadata && (metadata->name != agent || metadata->registrations.size() != registrations)) {
      return fail(Errc::invalid_argument, "an agent's metadata contradicts itself");
    }
    return metadata;
  }

  Node node_ = or_throw(refuse_unguarded_engine().and_then(
      [] { return Config::from_environment().and_then(&Node::start); }));
  Monitoring monitoring_ = or_throw(Monitoring::from_environment(node_, LogLevel::warning));
  std::shared_ptr<Backend> backend_ = or_throw(Backend::start(node_, localAgent));
};

}  // namespace
}  // namespace stile::nixl

extern "C" nixlBackendPlugin* nixl_plugin_init() {
  using stile::nixl::Engine;
  return nixlBackendPluginCreator<Engine>::create(NIXL_PLUGIN_API_VERSION, "STILE", STILE_VERSION,
                                                  {}, Engine::memory_types());
}

extern "C" void nixl_plugin_fini() {}
