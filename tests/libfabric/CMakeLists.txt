if(NOT TARGET stile-fi)
  return()
endif()
pkg_check_modules(libfabric REQUIRED IMPORTED_TARGET libfabric)

add_library(fabric_test_support STATIC support/port.cpp)
target_include_directories(fabric_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fabric_test_support PUBLIC stile::stile PkgConfig::libfabric)
target_compile_definitions(fabric_test_support PUBLIC PROVIDER_PATH="$<TARGET_FILE_DIR:stile-fi>")
add_dependencies(fabric_test_support stile-fi)

add_executable(fabric_target support/target_main.cpp)
set_target_properties(fabric_target PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(fabric_target PRIVATE fabric_test_support)

stile_test(libfabric fabric_test_support nlohmann_json::nlohmann_json)
target_sources(libfabric_tests PRIVATE support/target.cpp)
target_compile_definitions(libfabric_tests PRIVATE FABRIC_TARGET="$<TARGET_FILE:fabric_target>")
add_dependencies(libfabric_tests fabric_target)

# Open MPI, Python and fi_info are not instrumented, so they cannot load a provider that is.
if(STILE_SANITIZE)
  return()
endif()

find_program(FI_INFO fi_info REQUIRED)
add_test(NAME libfabric.FiInfoListsTheProvider COMMAND ${FI_INFO} -p stile)
set_tests_properties(libfabric.FiInfoListsTheProvider PROPERTIES
  ENVIRONMENT FI_PROVIDER_PATH=${PROJECT_BINARY_DIR} PASS_REGULAR_EXPRESSION "provider: stile")

pkg_check_modules(open_mpi REQUIRED IMPORTED_TARGET ompi-c)
add_executable(mpi_windows mpi/windows.c)
set_target_properties(mpi_windows PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(mpi_windows PRIVATE PkgConfig::open_mpi)
target_sources(libfabric_tests PRIVATE mpi/mpi_test.cpp)
add_dependencies(libfabric_tests mpi_windows)

add_executable(mpi_pairs mpi/pairs.c)
set_target_properties(mpi_pairs PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(mpi_pairs PRIVATE PkgConfig::open_mpi)
add_dependencies(libfabric_tests mpi_pairs)

add_test(NAME libfabric.OpenMpisLossyJobsAreRefused
  COMMAND ${PROJECT_SOURCE_DIR}/tests/rig/launch.sh ${CMAKE_CURRENT_SOURCE_DIR}/mpi/refusals
          ${PROJECT_BINARY_DIR})
add_test(NAME libfabric.OpenMpisLaunchesCountAsHosts
  COMMAND ${PROJECT_SOURCE_DIR}/tests/rig/launch.sh ${CMAKE_CURRENT_SOURCE_DIR}/mpi/launches
          ${PROJECT_BINARY_DIR})
set_tests_properties(libfabric.OpenMpisLossyJobsAreRefused libfabric.OpenMpisLaunchesCountAsHosts
  PROPERTIES TIMEOUT 420 PROCESSORS 4)
