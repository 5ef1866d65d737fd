add_executable(block_watcher watcher/main.cpp)
set_target_properties(block_watcher PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(block_watcher PRIVATE stile_config)

stile_test(tools nlohmann_json::nlohmann_json)
target_sources(tools_tests PRIVATE
  ${PROJECT_SOURCE_DIR}/tools/top_frame.cpp ${PROJECT_SOURCE_DIR}/tools/top_sample.cpp)
target_include_directories(tools_tests PRIVATE ${PROJECT_SOURCE_DIR}/tools)
add_dependencies(tools_tests block_watcher)
