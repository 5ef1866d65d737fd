# Fails unless each C++ fragment of DOCUMENT compiles, given the variables that it takes for granted.
file(READ ${DOCUMENT} text)
string(REPLACE ";" "<semicolon>" text "${text}")
string(REGEX MATCHALL "```cpp\n[^`]*" fragments "${text}")
if(NOT fragments)
  message(FATAL_ERROR "${DOCUMENT} has no C++")
endif()
set(source [[
#include <stile/control.hpp>
#include <stile/registry.hpp>
#include <stile/shared_region.hpp>
#include <stile/stile.hpp>
using namespace std::chrono_literals;
extern stile::ClusterKey key;
extern stile::Node node;
extern stile::Region region;
extern stile::Registry registry;
extern std::size_t block_bytes, blocks_used, counter_offset, slot_offset;
void use(std::span<const std::byte> block);
void fragments() {
]])
foreach(fragment IN LISTS fragments)
  string(REPLACE "```cpp" "" fragment "${fragment}")
  string(REPLACE "<semicolon>" ";" fragment "${fragment}")
  string(APPEND source "{${fragment}}\n")
endforeach()
file(WRITE ${SCRATCH} "${source}}\n")
execute_process(COMMAND ${COMPILER} -std=c++20 -fsyntax-only -I${INCLUDE} ${SCRATCH} COMMAND_ERROR_IS_FATAL ANY)
