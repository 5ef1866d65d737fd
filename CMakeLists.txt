cmake_minimum_required(VERSION 3.25)
project(stile VERSION 0.4.1 LANGUAGES C CXX
  DESCRIPTION "One-sided remote writes and atomics over lanes that fail")

include(CMakeDependentOption)
# Debian searches this directory under /usr/local too, so one build serves both prefixes.
if(PROJECT_IS_TOP_LEVEL AND CMAKE_LIBRARY_ARCHITECTURE)
  set(CMAKE_INSTALL_LIBDIR lib/${CMAKE_LIBRARY_ARCHITECTURE} CACHE STRING "Where libraries go")
endif()
include(GNUInstallDirs)

# With all of these off, only the library's own dependencies are needed.
option(STILE_BUILD_COMMAND "Build the stile command" ${PROJECT_IS_TOP_LEVEL})
option(STILE_BUILD_BENCH "Build stile-bench" ${PROJECT_IS_TOP_LEVEL})
option(STILE_BUILD_SIM "Build stile-sim" ${PROJECT_IS_TOP_LEVEL})
cmake_dependent_option(STILE_BENCH_PEERS "Let stile-bench drive UCX and libfabric, if found"
  ON STILE_BUILD_BENCH OFF)
cmake_dependent_option(STILE_BUILD_TESTS "Build the tests, examples and fuzzers"
  ON "STILE_BUILD_COMMAND;STILE_BUILD_BENCH;STILE_BUILD_SIM" OFF)
option(STILE_INSTALL "Let cmake --install and CPack take what was built" ${PROJECT_IS_TOP_LEVEL})

set(CMAKE_C_STANDARD 99)
set(CMAKE_C_EXTENSIONS OFF)
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

set(STILE_SANITIZE "" CACHE STRING "What to pass to -fsanitize=")
if(STILE_SANITIZE)
  add_compile_options(-fsanitize=${STILE_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  # This check opens a pipe, and so reports nonsense in tests that use up every descriptor.
  # They suppress it, as only a recoverable check can be. Elsewhere ./dev sanitize has it halt.
  add_compile_options(-fsanitize-recover=vptr)
  add_link_options(-fsanitize=${STILE_SANITIZE})
endif()
add_compile_options(-Wall -Wextra -Wshadow -Wconversion -Wno-sign-conversion
                    -Wno-missing-field-initializers -fno-semantic-interposition)

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Boost REQUIRED) # Headers only.
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(tl-expected REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(curl REQUIRED IMPORTED_TARGET libcurl)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(nettle REQUIRED IMPORTED_TARGET nettle)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
# It exists only for x86-64. Without it, Nettle signs and encrypts.
find_library(STILE_IPSEC_MB_LIBRARY IPSec_MB)
find_path(STILE_IPSEC_MB_INCLUDE intel-ipsec-mb.h)
# Only the header: the library is loaded when a lane asks for RDMA.
find_path(STILE_VERBS_INCLUDE infiniband/verbs.h REQUIRED)
if(STILE_BUILD_COMMAND OR STILE_BUILD_BENCH OR STILE_BUILD_SIM)
  find_package(CLI11 REQUIRED)
endif()
if(STILE_BUILD_TESTS)
  # Otherwise a part whose library is absent is left out, and its tests would go with it.
  set(REQUIRED_BY_TESTS REQUIRED)
  find_package(GTest REQUIRED)
  find_program(STILE_TEST_PYTHON python3 HINTS /usr/bin REQUIRED)
  enable_testing()
  include(GoogleTest)
endif()

add_subdirectory(src)

# Each folder of bindings/ has a switch of its own, such as STILE_BINDING_PYTHON.
file(GLOB bindings CONFIGURE_DEPENDS bindings/*/CMakeLists.txt)
foreach(file IN LISTS bindings)
  cmake_path(GET file PARENT_PATH folder)
  cmake_path(GET folder FILENAME binding)
  string(TOUPPER STILE_BINDING_${binding} switch)
  option(${switch} "Build bindings/${binding}" ${PROJECT_IS_TOP_LEVEL})
  if(${switch})
    add_subdirectory(${folder})
  endif()
endforeach()

if(STILE_BUILD_COMMAND)
  add_subdirectory(tools)
endif()
if(STILE_BUILD_BENCH)
  add_subdirectory(bench)
endif()
if(STILE_BUILD_SIM)
  add_subdirectory(sim)
endif()
if(STILE_BUILD_TESTS)
  add_subdirectory(examples)
  add_subdirectory(fuzz)
  add_subdirectory(tests)
endif()
if(STILE_INSTALL)
  add_subdirectory(packaging)
endif()
