# The simulator compiles the protocol's own sources once more, with their markers on.
# Its headers are named from the top: "sim/world.hpp".

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(stile_sim OBJECT ${sources})
target_include_directories(stile_sim PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_definitions(stile_sim PUBLIC STILE_SIMULATED)
target_link_libraries(stile_sim PUBLIC stile_values CLI11::CLI11 nlohmann_json::nlohmann_json Threads::Threads)

file(GLOB protocol CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/protocol/*.cpp)
add_executable(stile-sim ${protocol})
target_link_libraries(stile-sim PRIVATE stile_sim)
