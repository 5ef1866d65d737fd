# NIXL loads only a plugin that was compiled with its own headers, so this is built on request.
set(NIXL_ROOT "" CACHE PATH "Where NIXL is installed. Given that, its plugin STILE is built")
if(NOT NIXL_ROOT)
  return()
endif()
find_path(nixl_headers backend/backend_plugin.h PATHS ${NIXL_ROOT}/include
  NO_DEFAULT_PATH NO_CACHE REQUIRED)
# Those headers use Abseil's logging, which must be the one that NIXL was built with.
pkg_check_modules(nixl_absl REQUIRED IMPORTED_TARGET absl_log absl_check)

add_library(stile-nixl MODULE plugin.cpp)
target_include_directories(stile-nixl SYSTEM PRIVATE ${nixl_headers} ${nixl_headers}/utils)
target_link_libraries(stile-nixl PRIVATE stile_nixl PkgConfig::nixl_absl)
target_compile_definitions(stile-nixl PRIVATE STILE_VERSION="${PROJECT_VERSION}")
set_target_properties(stile-nixl PROPERTIES OUTPUT_NAME plugin_STILE CXX_VISIBILITY_PRESET hidden
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/nixl)
# NIXL unloads its plugins at exit, even if an agent is alive and its threads are running.
target_link_options(stile-nixl PRIVATE LINKER:--exclude-libs,ALL,--as-needed,-z,nodelete)
