// Runs a fuzz target in an ordinary build: on its corpus, a file with one input
// a line in base64, and then on seeded noise, which no change of format makes stale.
#include <sodium.h>

#include <fstream>
#include <iostream>
#include <random>
#include <string>
#include <vector>

#include "input.hpp"

namespace {

std::vector<unsigned char> decode(const std::string& line) {
  std::vector<unsigned char> bytes(line.size());
  std::size_t size = 0;
  STILE_CHECK(::sodium_base642bin(bytes.data(), bytes.size(), line.data(), line.size(), nullptr,
                                  &size, nullptr, sodium_base64_VARIANT_ORIGINAL) == 0);
  // An exact fit, so that a sanitizer sees any read beyond the end.
  return {bytes.data(), bytes.data() + size};
}

void run(const std::vector<unsigned char>& bytes) {
  stile::fuzz::run(stile::fuzz::Input(std::as_bytes(std::span(bytes))));
}

}  // namespace

int main(int argc, char** argv) {
  constexpr int kNoiseInputs = 2000;
  std::ifstream corpus(argc == 2 ? argv[1] : "");
  int replayed = 0;
  for (std::string line; std::getline(corpus, line); ++replayed) run(decode(line));
  std::cout << replayed << " inputs replayed\n";

  std::mt19937 random(1);
  for (int round = 0; round < kNoiseInputs; ++round) {
    std::vector<unsigned char> noise(random() % 1024);
    for (unsigned char& byte : noise) byte = static_cast<unsigned char>(random());
    run(noise);
  }
  return replayed > 0 ? 0 : 1;
}
