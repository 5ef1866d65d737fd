#include "machine.hpp"

#include <sys/mman.h>

#include <bit>
#include <thread>
#include <utility>

namespace stile::test::stand_in {

using namespace std::chrono_literals;

std::byte* Mapping::bytes_at(Address address) {
  if (lent != nullptr) return lent + (address - start);
  return is_host() ? std::bit_cast<std::byte*>(address) : &contents[address - start];
}

namespace {

std::mutex starting;
Machine* the_machine = nullptr;

}  // namespace

Machine& Machine::get() {
  const std::lock_guard lock(starting);
  if (the_machine == nullptr) {
    the_machine = new Machine;
    the_machine->worker = std::thread(&Machine::work, the_machine);
  }
  return *the_machine;
}

void shut_down() {
  const std::lock_guard lock(starting);
  const std::unique_ptr<Machine> machine(std::exchange(the_machine, nullptr));
  if (!machine) return;
  {
    const std::lock_guard its_lock(machine->mutex);
    machine->is_stopping = true;
  }
  machine->changed.notify_all();
  machine->worker.join();
  ThisThread::get() = {};
}

Mapping* Machine::mapping_at(Address address) {
  auto found = mappings.upper_bound(address);
  if (found == mappings.begin()) return nullptr;
  Mapping& mapping = (--found)->second;
  return address - mapping.start < mapping.size ? &mapping : nullptr;
}

Address Machine::allocate(Device& device, std::string_view layout, std::size_t piece_bytes) {
  const std::size_t size = layout.size() * piece_bytes;
  void* const reserved = ::mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reserved == MAP_FAILED) return 0;
  const auto allocation = reinterpret_cast<Address>(reserved);
  for (std::size_t piece = 0; piece < layout.size(); ++piece) {
    if (layout[piece] != '#') continue;
    const Address start = allocation + piece * piece_bytes;
    mappings[start] = {&device,    start, piece_bytes,
                       allocation, size,  std::vector<std::byte>(piece_bytes)};
    mappings[start].is_from_mem_map = layout.size() > 1;
  }
  return allocation;
}

void Machine::enqueue(Stream& stream, std::function<bool()> run, Address host) {
  if (stream.capturing) return;
  stream.steps.push_back({Clock::now() + random() % 300 * 1us, std::move(run), host});
}

void Machine::work() {
  for (;;) {
    std::unique_lock lock(mutex);
    if (is_stopping) return;
    std::vector<Stream*> busy;
    for (Stream& stream : streams) {
      const Health health = stream.device->health;
      const bool works = health == Health::sound || health == Health::stalled_to_host;
      if (works && !stream.steps.empty()) busy.push_back(&stream);
    }
    if (busy.empty()) {
      changed.wait(lock);
      continue;
    }
    // Some steps of one stream, and then a pause in which others can see the work half done.
    std::deque<Step>& steps = busy[random() % busy.size()]->steps;
    for (auto turn = random() % (random() % 2 == 0 ? 4 : 256); turn > 0 && !steps.empty(); --turn) {
      if (steps.front().due > Clock::now() || !steps.front().run()) break;
      steps.pop_front();
    }
    changed.notify_all();
    lock.unlock();
    std::this_thread::sleep_for(10us);
  }
}

ThisThread& ThisThread::get() {
  thread_local ThisThread state;
  return state;
}

Call::Call(Needs needs) {
  error = admit(needs);
}

int Call::admit(Needs needs) {
  if (needs >= Needs::init && !machine.initialized) return kNotInitialized;
  if (needs < Needs::context) return kOk;
  if (device == nullptr) return kInvalidContext;
  ++device->usage.blocked_threads;
  machine.changed.notify_all();
  wait_until([&] { return device->health != Health::blocking; });
  --device->usage.blocked_threads;
  if (device->health == Health::failed) return kIllegalAddress;

  int code = kOk;
  if (needs == Needs::no_capture && ThisThread::get().capture_mode == 0) {
    for (Stream& stream : machine.streams) {
      if (!stream.capturing) continue;
      stream.spoilt = true;
      code = kForbiddenInCapture;
    }
  }
  return code;
}

}  // namespace stile::test::stand_in
