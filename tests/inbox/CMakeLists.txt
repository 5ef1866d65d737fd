stile_test(inbox stile_handoff)
set_source_files_properties(damage_test.cpp PROPERTIES
  COMPILE_DEFINITIONS STILE_RELEASED_FILES="${CMAKE_CURRENT_SOURCE_DIR}/released")
