// The child of a Target. usage: fabric_target MEMORY_FILE MR_MODE
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>
#include <iostream>

#include "libfabric/support/port.hpp"

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const std::size_t bytes = std::filesystem::file_size(argv[1]);
  void* const mapping =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
  if (mapping == MAP_FAILED) return 1;
  const std::span memory(static_cast<std::byte*>(mapping), bytes);

  const stile::test::Port port({.mr_mode = std::stoi(argv[2])});
  const std::array regions = {port.expose(memory, FI_REMOTE_READ | FI_REMOTE_WRITE),
                              port.expose(memory, FI_REMOTE_READ | FI_REMOTE_WRITE),
                              port.expose(memory, FI_REMOTE_READ),
                              port.expose(memory, FI_REMOTE_WRITE)};
  const stile::test::Name name = port.name();
  std::array<char, 256> address{};
  std::size_t room = address.size();
  fi_av_straddr(port.addresses.get(), name.data(), address.data(), &room);

  std::cout << getpid() << ' ' << address.data() << ' '
            << reinterpret_cast<std::uintptr_t>(mapping);
  for (const auto& region : regions) std::cout << ' ' << fi_mr_key(region.get());
  for (const unsigned byte : name) std::cout << ' ' << byte;
  std::cout << std::endl;
  for (;;) pause();
}
