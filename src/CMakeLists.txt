# Imports point one way: node uses protocol and lanes, which do not know each other.
# All three use the plain value types of the public headers.

function(stile_layer name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cpp)
  add_library(stile_${name} STATIC ${sources})
  target_include_directories(stile_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(stile_${name} PUBLIC ${ARGN})
endfunction()

stile_layer(values fmt::fmt tomlplusplus::tomlplusplus PkgConfig::sodium)
stile_layer(protocol stile_values)
stile_layer(lanes stile_values PkgConfig::xxhash)
stile_layer(node stile_protocol stile_lanes Threads::Threads)
stile_layer(control stile_node nlohmann_json::nlohmann_json)

# What applications link. It shows them the public headers only.
add_library(stile_library INTERFACE)
target_include_directories(stile_library INTERFACE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(stile_library INTERFACE $<LINK_ONLY:stile_control> $<LINK_ONLY:stile_node>)
target_compile_features(stile_library INTERFACE cxx_std_20)
add_library(stile::stile ALIAS stile_library)
