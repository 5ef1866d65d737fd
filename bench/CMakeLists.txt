# stile-bench uses the public API alone. Its headers are named from the top: "bench/pattern.hpp".

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/(main|node_flags)\\.cpp$")
add_library(stile_bench_common STATIC ${sources})
target_include_directories(stile_bench_common PUBLIC ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(stile_bench_common PUBLIC fmt::fmt nlohmann_json::nlohmann_json Threads::Threads ${CMAKE_DL_LIBS})
if(STILE_SANITIZE)
  target_compile_definitions(stile_bench_common PRIVATE STILE_SANITIZED)
endif()

# stile_peer(NAME PACKAGE) builds the module behind `pair --via NAME`, if pkg-config knows PACKAGE.
function(stile_peer name package)
  pkg_check_modules(${name} ${REQUIRED_BY_TESTS} IMPORTED_TARGET ${package})
  if(${name}_FOUND)
    add_library(stile-bench-${name} MODULE peers/${name}.cpp)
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
add_library(stile_bench STATIC node_flags.cpp ${sources})
target_link_libraries(stile_bench PUBLIC stile_bench_common stile::stile CLI11::CLI11 ${CMAKE_DL_LIBS})

add_executable(stile-bench main.cpp)
target_link_libraries(stile-bench PRIVATE stile_bench)

# stile_bench_retuned(NAME SETTINGS) makes stile-bench-NAME, for the trade-offs that applications
# are given no setting for. It brings its own copy of the two layers that read the tuning, so the
# linker never opens the library's.
function(stile_bench_retuned name settings)
  set(library ${PROJECT_SOURCE_DIR}/src)
  set(overlay ${CMAKE_CURRENT_BINARY_DIR}/retuned/${name})
  add_custom_command(
    OUTPUT ${overlay}/protocol/tuning.hpp
    COMMAND ${CMAKE_COMMAND} -DFROM=${library}/protocol/tuning.hpp -DTO=${overlay}/protocol/tuning.hpp
            -DSETTINGS=${settings} -P ${CMAKE_CURRENT_SOURCE_DIR}/retune.cmake
    DEPENDS ${library}/protocol/tuning.hpp retune.cmake
    VERBATIM)
  add_executable(stile-bench-${name} EXCLUDE_FROM_ALL main.cpp ${overlay}/protocol/tuning.hpp
                 $<TARGET_PROPERTY:stile_protocol,SOURCES> $<TARGET_PROPERTY:stile_node,SOURCES>)
  target_include_directories(stile-bench-${name} BEFORE PRIVATE ${overlay})
  target_link_libraries(stile-bench-${name} PRIVATE stile_bench stile_node)
  set_target_properties(stile-bench-${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
endfunction()

stile_bench_retuned(flush send_ahead=false)
stile_bench_retuned(patient probe_after=5ms,reissue_after=5ms)
stile_bench_retuned(eager probe_after=200us,reissue_after=100us)
