# stile-bench uses the public API alone. Its headers are named from the top: "bench/pattern.hpp".

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(stile_bench_common STATIC ${sources})
target_include_directories(stile_bench_common PUBLIC ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(stile_bench_common PUBLIC fmt::fmt nlohmann_json::nlohmann_json Threads::Threads)
if(STILE_SANITIZE)
  target_compile_definitions(stile_bench_common PRIVATE STILE_SANITIZED)
endif()

# stile_peer(NAME PACKAGE) builds the module behind `pair --via NAME`, if pkg-config knows PACKAGE.
function(stile_peer name package)
  pkg_check_modules(${name} IMPORTED_TARGET ${package})
  if(${name}_FOUND)
    add_library(stile-bench-${name} MODULE peers/${name}.cpp relay/socket.cpp)
    target_link_libraries(stile-bench-${name} PRIVATE stile_bench_common PkgConfig::${name})
    set_target_properties(stile-bench-${name} PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  endif()
endfunction()

if(STILE_BENCH_PEERS)
  stile_peer(ucx ucx)
  stile_peer(libfabric libfabric)
endif()

# The subcommands are a library so that tests can link them.
file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
list(FILTER sources EXCLUDE REGEX "/bench/peers/[^/]*$")
add_library(stile_bench STATIC ${sources})
target_link_libraries(stile_bench PUBLIC stile_bench_common stile::stile CLI11::CLI11 ${CMAKE_DL_LIBS})

add_executable(stile-bench main.cpp)
target_link_libraries(stile-bench PRIVATE stile_bench)
