# Imports point one way: node uses protocol and lanes, which do not know each other.
# All three use the plain value types of the public headers.

function(stile_layer name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cpp)
  add_library(stile_${name} STATIC ${sources})
  target_include_directories(stile_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(stile_${name} PUBLIC ${ARGN})
endfunction()

stile_layer(values fmt::fmt tomlplusplus::tomlplusplus PkgConfig::sodium)
