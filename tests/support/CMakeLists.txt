add_executable(stile-test-peer peer_main.cpp)
target_link_libraries(stile-test-peer PRIVATE stile::stile)

add_library(stile_test_support STATIC blocks.cpp forwarder.cpp handoffs.cpp pair.cpp paths.cpp peer_process.cpp program.cpp)
target_sources(stile_test_support INTERFACE ${CMAKE_CURRENT_SOURCE_DIR}/lanes_only.cpp)
target_include_directories(stile_test_support PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(stile_test_support PUBLIC stile::stile GTest::gtest)
target_compile_definitions(stile_test_support
  PUBLIC STILE_COMMAND="$<TARGET_FILE:stile_command>" PRIVATE STILE_TEST_PEER="$<TARGET_FILE:stile-test-peer>")
set_source_files_properties(paths.cpp PROPERTIES
  COMPILE_DEFINITIONS "BUILD_DIR=\"${PROJECT_BINARY_DIR}\";SOURCE_DIR=\"${PROJECT_SOURCE_DIR}\"")
add_dependencies(stile_test_support stile_command stile-test-peer)
