pkg_check_modules(libfabric ${REQUIRED_BY_TESTS} IMPORTED_TARGET libfabric>=1.17)
if(NOT libfabric_FOUND)
  message(WARNING "Without libfabric 1.17, the provider is not built")
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(stile-fi MODULE ${sources})
target_link_libraries(stile-fi PRIVATE stile::stile PkgConfig::libfabric)
target_compile_definitions(stile-fi PRIVATE
  STILE_VERSION_MAJOR=${PROJECT_VERSION_MAJOR} STILE_VERSION_MINOR=${PROJECT_VERSION_MINOR})
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(stile-fi PROPERTIES
  LINK_DEPENDS ${exports} LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
# libfabric unloads its providers at exit, even if a domain is open and its threads are running.
target_link_options(stile-fi PRIVATE LINKER:--version-script=${exports},-z,nodelete)

if(STILE_INSTALL)
  install(TARGETS stile-fi LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR}/libfabric)
endif()
