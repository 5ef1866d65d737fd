cmake_minimum_required(VERSION 3.25)
project(stile VERSION 0.1.0 LANGUAGES CXX)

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
  # They alone run without the halt_on_error that ./dev sanitize sets.
  add_compile_options(-fsanitize-recover=vptr)
  add_link_options(-fsanitize=${STILE_SANITIZE})
endif()
add_compile_options(-Wall -Wextra -Wshadow -Wconversion -Wno-sign-conversion
                    -Wno-missing-field-initializers -fno-semantic-interposition)

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

enable_testing()
include(GoogleTest)

add_subdirectory(src)
add_subdirectory(tools)
add_subdirectory(examples)
add_subdirectory(fuzz)
add_subdirectory(bench)
add_subdirectory(sim)
add_subdirectory(tests)
