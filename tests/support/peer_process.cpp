#include "support/peer_process.hpp"

#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <system_error>
#include <utility>

#include "support/checks.hpp"

namespace stile::test {
namespace {

void require(bool succeeded, const char* call) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), call);
}

// A bare fork() is no use here: the test has threads, and so may its sanitizer.
pid_t spawn_peer(int control, int memory) {
  std::string program = STILE_TEST_PEER;
  std::string control_text = std::to_string(control);
  std::string memory_text = std::to_string(memory);
  const std::array<char*, 4> arguments{program.data(), control_text.data(), memory_text.data()};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  // Duplicating a descriptor onto itself keeps it open in this child alone.
  for (const int kept : {control, memory}) posix_spawn_file_actions_adddup2(&actions, kept, kept);
  pid_t pid = 0;
  errno = posix_spawn(&pid, program.c_str(), &actions, nullptr, arguments.data(), environ);
  require(errno == 0, "posix_spawn");
  posix_spawn_file_actions_destroy(&actions);
  return pid;
}

}  // namespace

Address private_lanes(unsigned count) {
  static std::atomic<unsigned> hosts_used = 0;
  const auto pid = static_cast<unsigned>(getpid());
  const std::string subnet =
      "127." + std::to_string(1 + pid / 256 % 254) + "." + std::to_string(pid % 256) + ".";
  Address address;
  for (unsigned lane = 0; lane < count; ++lane) {
    const std::string host = subnet + std::to_string(1 + hosts_used++ % 254);
    address.lanes.push_back({.socket = must(SocketAddress::parse(host + ":0")),
                             .fallback = lane > 0 && lane == count - 1});
  }
  return address;
}

Config config_for(const Address& lanes) {
  Config config{.lanes = {}};
  for (const auto& lane : lanes.lanes) {
    config.lanes.push_back({.listen = lane.socket.to_string(), .fallback = lane.fallback});
  }
  return config;
}

PeerProcess::PeerProcess(const Options& options)
    : address_(options.listen),
      key_(options.key),
      lanes_(options.lanes),
      memory_descriptor_(memfd_create("stile-test", MFD_CLOEXEC)) {
  const std::size_t size = peer::kDoorbellBytes + options.size_bytes;
  require(ftruncate(memory_descriptor_, static_cast<off_t>(size)) == 0, "ftruncate");
  void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, memory_descriptor_, 0);
  require(mapping != MAP_FAILED, "mmap");
  mapping_ = {static_cast<std::byte*>(mapping), size};
  start();
}

PeerProcess::~PeerProcess() {
  if (pid_ != 0) {
    ::kill(pid_, SIGCONT);
    EXPECT_EQ(reap(), 0) << "the peer crashed, or its sanitizer reported something";
  }
  munmap(mapping_.data(), mapping_.size());
  close(memory_descriptor_);
}

void PeerProcess::start() {
  std::array<int, 2> ends{};
  require(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) == 0, "socketpair");
  control_ = ends[0];
  pid_ = spawn_peer(ends[1], memory_descriptor_);
  close(ends[1]);
  peer::Start start{peer::FlatAddress::of(address_), key_};
  lanes_.copy(start.lanes.data(), start.lanes.size() - 1);
  address_ = ask(start).address.address();
  whole_ = register_region(0, memory().size());
}

// The peer shuts down when its control socket closes.
int PeerProcess::reap() {
  close(std::exchange(control_, -1));
  int status = 0;
  waitpid(std::exchange(pid_, 0), &status, 0);
  return status;
}

peer::Reply PeerProcess::ask(const peer::Request& request) {
  peer::Reply reply;
  if (send(control_, &request, sizeof request, MSG_NOSIGNAL) != sizeof request ||
      recv(control_, &reply, sizeof reply, 0) != sizeof reply) {
    throw std::runtime_error("the peer process has gone");
  }
  return reply;
}

RegionHandle PeerProcess::register_region(std::size_t offset, std::size_t size_bytes,
                                          Rights rights) {
  return ask(peer::Register{offset, size_bytes, rights}).handle;
}

void PeerProcess::revoke(RegionKey key) {
  ask(peer::Revoke{key});
}

void PeerProcess::inject(const Fault& fault) {
  peer::Inject request{fault.action,     {}, fault.lane, fault.duration, fault.direction,
                       fault.after_bytes};
  if (fault.peer) request.peer = peer::FlatAddress::of(*fault.peer);
  ask(request);
}

void PeerProcess::clear_faults() {
  ask(peer::ClearFaults{});
}

Counters PeerProcess::counters() {
  return ask(peer::Report{}).counters;
}

std::uint64_t PeerProcess::damage_reports() {
  return ask(peer::Report{}).damage_reports;
}

peer::OriginSums PeerProcess::origins() {
  return ask(peer::Report{}).origins;
}

void PeerProcess::publish_memory() {
  ask(peer::Publish{whole_});
}

RegionHandle PeerProcess::look_up_memory(const Address& at) {
  return ask(peer::LookUp{peer::FlatAddress::of(at)}).handle;
}

void PeerProcess::reset_endpoint() {
  ask(peer::Reset{});
}

void PeerProcess::hang_up() {
  ask(peer::HangUp{});
}

void PeerProcess::hand_off(const Address& to, std::size_t size_bytes, RemoteAddress slot,
                           RemoteAddress counter) {
  ask(peer::HandOff{peer::FlatAddress::of(to), size_bytes, slot, counter});
}

Errc PeerProcess::finish_handoff() {
  return ask(peer::Finish{.then_die = false}).code;
}

Errc PeerProcess::finish_handoff_and_die() {
  const Errc code = ask(peer::Finish{.then_die = true}).code;
  kill();
  return code;
}

void PeerProcess::stop() {
  int status = 0;
  require(pid_ != 0 && ::kill(pid_, SIGSTOP) == 0, "kill");
  require(waitpid(pid_, &status, WUNTRACED) == pid_ && WIFSTOPPED(status), "waitpid");
}

void PeerProcess::resume() {
  require(pid_ != 0 && ::kill(pid_, SIGCONT) == 0, "kill");
}

void PeerProcess::kill() {
  require(pid_ != 0 && ::kill(pid_, SIGKILL) == 0, "kill");
  const int status = reap();
  EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << "the peer had crashed already";
}

void PeerProcess::restart() {
  if (pid_ != 0) kill();
  start();
}

}  // namespace stile::test
