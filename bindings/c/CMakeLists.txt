# The C API is part of libstile.so, and of stile::stile. It sees the public headers alone.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(stile_c STATIC ${sources})
target_compile_definitions(stile_c PRIVATE STILE_VERSION="${PROJECT_VERSION}")
target_link_libraries(stile_c PRIVATE stile::stile)

target_link_libraries(stile_library INTERFACE $<LINK_ONLY:stile_c>)
target_sources(stile_shared PRIVATE $<TARGET_OBJECTS:stile_c>)
add_dependencies(stile_shared stile_c)
