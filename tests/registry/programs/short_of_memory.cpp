// short_of_memory KIB ENDPOINT CA CERTIFICATE KEY
//
// Makes its first request to etcd with only so much heap left, and then another with no limit.
// It succeeds if the second does.
#include <malloc.h>
#include <sys/resource.h>

#include <iostream>
#include <memory>
#include <new>
#include <string>
#include <tuple>
#include <vector>

#include "stile/registry.hpp"

namespace {

void ask_with_only(std::size_t bytes, const stile::Registry& registry) {
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);  // NOLINT(concurrency-mt-unsafe)
  std::vector<std::vector<char>> taken;
  taken.reserve(1 << 16);
  taken.emplace_back(bytes);
  rlimit usual{};
  ::getrlimit(RLIMIT_DATA, &usual);
  const rlimit low{4096, usual.rlim_max};
  ::setrlimit(RLIMIT_DATA, &low);
  try {
    for (;;) taken.emplace_back(256);
  } catch (const std::bad_alloc&) {
    taken.front() = std::vector<char>();
  }
  try {
    std::ignore = registry.list();
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): this one may fail in any way.
  }
  ::setrlimit(RLIMIT_DATA, &usual);
}

}  // namespace

int main(int count, char** arguments) {
  const std::vector<std::string> words(arguments, arguments + count);
  const auto registry = stile::Registry::open({.endpoints = {words.at(2)},
                                               .ca_file = words.at(3),
                                               .cert_file = words.at(4),
                                               .key_file = words.at(5)});
  ask_with_only(std::stoul(words[1]) * 1024, registry.value());
  const auto names = registry->list();
  if (!names) std::cerr << names.error().message() << '\n';
  return names ? 0 : 1;
}
