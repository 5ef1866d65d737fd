#include "window.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <random>

#include "pattern.hpp"
#include "record.hpp"

namespace history {
namespace {

struct Shape {
  std::string_view name;
  std::size_t data_bytes;
};

constexpr std::size_t kKiB = 1024;
constexpr std::array<Shape, 15> kShapes{{{"blocks", kSlots * 2048 * kKiB},
                                         {"odd_blocks", kSlots * 320 * kKiB},
                                         {"layers", 384 * kKiB},
                                         {"tally", 0},
                                         {"probes", 2052 * kKiB},
                                         {"contention", 0},
                                         {"churn", 424 * kKiB},
                                         {"first_train", kSlots * 2048 * kKiB},
                                         {"second_train", kSlots * 2048 * kKiB},
                                         {"lone_blocks", kSlots * 2048 * kKiB},
                                         {"batches", 3072 * kKiB},
                                         {"convoy", 2048 * kKiB},
                                         {"wide_blocks", kSlots * 4096 * kKiB},
                                         {"wide_layers", 4096 * kKiB},
                                         {"crowd", 1024 * kKiB}}};

}  // namespace

std::string_view name(Kind kind) {
  return kShapes.at(static_cast<std::size_t>(kind)).name;
}

std::size_t data_bytes(Kind kind) {
  return kShapes.at(static_cast<std::size_t>(kind)).data_bytes;
}

std::unique_ptr<Window> Window::create(const std::filesystem::path& file, Kind kind) {
  const int descriptor = ::open(file.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  if (descriptor < 0 || ::ftruncate(descriptor, static_cast<off_t>(file_bytes(kind))) != 0) {
    give_up("cannot create " + file.string());
  }
  return std::make_unique<Window>(descriptor, kind);
}

std::unique_ptr<Window> Window::open(const std::filesystem::path& file, Kind kind) {
  const int descriptor = ::open(file.c_str(), O_RDWR | O_CLOEXEC);
  return descriptor < 0 ? nullptr : std::make_unique<Window>(descriptor, kind);
}

Window::Window(int descriptor, Kind kind) : kind_(kind) {
  void* start =
      ::mmap(nullptr, file_bytes(kind), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (start == MAP_FAILED) give_up("cannot map a window");
  ::close(descriptor);
  mapping_ = {static_cast<std::byte*>(start), file_bytes(kind)};
}

Window::~Window() {
  ::munmap(mapping_.data(), mapping_.size());
}

std::span<std::byte> Window::slot(std::uint64_t number) const {
  const std::size_t slot_bytes = data().size() / kSlots;
  return data().subspan(number % kSlots * slot_bytes, slot_bytes);
}

std::span<std::byte> Window::block(std::uint64_t number) const {
  const auto whole = slot(number);
  if (has_whole_blocks(kind_)) return whole;
  std::mt19937_64 random(stamp_of(id(), number));
  const std::size_t most_bytes = whole.size() >> (random() % 4 * 5);
  return whole.first(1 + random() % most_bytes);
}

bool Window::claim(unsigned node, std::uint32_t life) const {
  std::uint32_t first = 0;
  return notice().guests[node].compare_exchange_strong(first, life) || first == life;
}

}  // namespace history
