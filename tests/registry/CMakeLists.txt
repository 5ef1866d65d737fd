stile_test(registry stile_bench)
add_dependencies(registry_tests stile-bench)

if(NOT STILE_SANITIZE)
  add_executable(short_of_memory programs/short_of_memory.cpp)
  target_link_libraries(short_of_memory PRIVATE stile::stile)
  add_dependencies(registry_tests short_of_memory)
  set_source_files_properties(memory_test.cpp PROPERTIES
    COMPILE_DEFINITIONS STILE_SHORT_OF_MEMORY="$<TARGET_FILE:short_of_memory>")
endif()
