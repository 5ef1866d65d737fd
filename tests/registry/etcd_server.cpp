#include "registry/etcd_server.hpp"

#include <fmt/core.h>

#include <csignal>

#include "registry/etcd.hpp"
#include "support/checks.hpp"
#include "support/peer_process.hpp"

namespace stile::test {
namespace {

constexpr const char* kFromPath = "/usr/bin/env";

std::string host_of(const std::string& host_port) {
  return host_port.substr(0, host_port.find(':'));
}

}  // namespace

void run_tool(const Arguments& command) {
  const Outcome outcome = Program(kFromPath, command).finish();
  if (outcome.exit_code == 0) return;
  throw std::runtime_error(
      fmt::format("{} failed (./dev test installs it): {}", command.front(), outcome.err));
}

EtcdServer::EtcdServer(const Options& options)
    : tls_(options.tls),
      election_ms_(options.election_ms),
      seems_old_(options.seems_old),
      members_(options.members) {
  run_tool({"etcd", "--version"});
  for (Member& member : members_) {
    const Address free = must(Node::start(config_for(private_lanes(2)))).address();
    member.clients = free.lanes[0].socket.to_string();
    member.peers = "http://" + free.lanes[1].socket.to_string();
  }
  if (tls_) make_certificate();
  restart();
}

RegistryConfig EtcdServer::config() const {
  // So patient that a busy machine is not taken for a dead etcd.
  RegistryConfig config{.timeout = kPatience / 4};
  for (const Member& member : members_) config.endpoints.push_back(member.clients);
  if (tls_) {
    config.ca_file = config.cert_file = directory_ / "cert.pem";
    config.key_file = directory_ / "key.pem";
  }
  return config;
}

void EtcdServer::lose_data() {
  std::filesystem::remove_all(directory_ / "data");
}

void EtcdServer::back_up() {
  members_[0].program->signal(SIGTERM);
  members_[0].program->finish();
  kill();
  std::filesystem::copy(directory_ / "data", directory_ / "backup",
                        std::filesystem::copy_options::recursive);
  restart();
}

void EtcdServer::restore() {
  kill();
  lose_data();
  std::filesystem::rename(directory_ / "backup", directory_ / "data");
  restart();
}

void EtcdServer::change_leader() const {
  const auto leads = [](const values::JsonValue& status) {
    return status["leader"].string == status["header"]["member_id"].string;
  };
  // Of the members, only the leader obeys.
  registry::Gateway any(config());
  await("another member to lead", [&] {
    for (const Member& member : members_) {
      registry::Gateway one({.endpoints = {member.clients}, .timeout = config().timeout});
      const auto status = one.post("/v3/maintenance/status", values::JsonText::object());
      if (!status || leads(*status)) continue;
      const auto request =
          values::JsonText::object({{"targetID", (*status)["header"]["member_id"].string}});
      std::ignore = any.post("/v3/maintenance/transfer-leadership", request);
      const auto after = one.post("/v3/maintenance/status", values::JsonText::object());
      return after && leads(*after);
    }
    return false;
  });
}

void EtcdServer::restart() {
  for (unsigned member = 0; member < members_.size(); ++member) {
    if (!members_[member].program) members_[member].program.emplace(kFromPath, command_of(member));
  }
  for (const Member& member : members_) {
    RegistryConfig alone = config();
    alone.endpoints = {member.clients};
    const Registry registry = must(Registry::open(alone));
    await("etcd to answer", [&] {
      std::this_thread::sleep_for(10ms);
      return registry.list().has_value();
    });
  }
  if (!seems_old_) return;
  using registry::Etcd;
  await("a lease", [&] {
    Etcd client(config());
    return client.grant(Etcd::kUptimeLength - 1h, {}, Etcd::kUptimeLease) &&
           client.grant(Etcd::kUptimeLength - 30min, {}, Etcd::kReachLease);
  });
}

// One that is its own authority, and serves for both ends.
void EtcdServer::make_certificate() {
  run_tool({"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
            "-nodes", "-days", "2", "-subj", "/CN=test", "-addext",
            "subjectAltName=IP:" + host_of(endpoint()), "-out", directory_ / "cert.pem", "-keyout",
            directory_ / "key.pem"});
}

Arguments EtcdServer::command_of(unsigned member) const {
  std::string cluster;
  for (unsigned each = 0; each < members_.size(); ++each) {
    cluster += fmt::format("{}{}={}", each == 0 ? "" : ",", each, members_[each].peers);
  }
  const std::string name = std::to_string(member);
  const std::string clients = (tls_ ? "https://" : "http://") + members_[member].clients;
  Arguments command = {"etcd",
                       "--name=" + name,
                       "--data-dir=" + (directory_ / "data" / name).native(),
                       "--listen-client-urls=" + clients,
                       "--advertise-client-urls=" + clients,
                       "--listen-peer-urls=" + members_[member].peers,
                       "--initial-advertise-peer-urls=" + members_[member].peers,
                       "--initial-cluster=" + cluster,
                       "--election-timeout=" + std::to_string(election_ms_),
                       "--unsafe-no-fsync"};
  if (tls_) {
    const RegistryConfig files = config();
    command.insert(command.end(), {"--cert-file", files.cert_file, "--key-file", files.key_file,
                                   "--trusted-ca-file", files.ca_file, "--client-cert-auth"});
  }
  return command;
}

}  // namespace stile::test
