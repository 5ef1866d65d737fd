// Memory that keeps changing. The writer is another process, where the sanitizers cannot object.
#pragma once

#include <sys/mman.h>

#include <cstdint>

#include "support/forked_child.hpp"
#include "support/mapping.hpp"

namespace stile::test {

/// The first byte of each page changes, and the others stay zero.
class RestlessMemory {
 public:
  explicit RestlessMemory(std::size_t size_bytes)
      : mapping_(size_bytes / Mapping::page_bytes(), PROT_READ | PROT_WRITE, MAP_SHARED),
        writer_([this] { scribble(); }) {
    await("the memory to change", [this] { return *first_byte() != 0; });
  }

  [[nodiscard]] std::span<const std::byte> all() const { return mapping_.all(); }

 private:
  [[nodiscard]] volatile std::uint8_t* first_byte() const {
    return reinterpret_cast<volatile std::uint8_t*>(mapping_.all().data());
  }

  [[noreturn]] void scribble() const {
    const std::size_t size = all().size();
    const std::size_t step = Mapping::page_bytes();
    for (volatile std::uint8_t* bytes = first_byte();;) {
      for (std::size_t at = 0; at < size; at += step) bytes[at] = bytes[at] + 1;
    }
  }

  Mapping mapping_;
  ForkedChild writer_;
};

}  // namespace stile::test
