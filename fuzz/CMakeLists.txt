# Each target is a libFuzzer program under the fuzz preset (./dev fuzz), and
# otherwise a test that replays its corpus.
if(STILE_SANITIZE MATCHES fuzzer)
  add_library(fuzz_entry OBJECT libfuzzer_entry.cpp)
  target_link_options(fuzz_entry PUBLIC -fsanitize=fuzzer)
  # Clang 14 cannot give a coroutine both that check and the fuzzer's counters.
  target_compile_options(stile_mooncake PRIVATE -fno-sanitize=function)
else()
  add_library(fuzz_entry OBJECT replay_entry.cpp)
endif()
target_include_directories(fuzz_entry PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_entry PUBLIC stile_protocol stile_lanes)

add_custom_target(fuzzers)
foreach(name address config datagram frames handle handshake inbox inbox_file key_file mooncake nixl
    nixl_listener origin record_reader releases services signet target weights)
  add_executable(fuzz_${name} ${name}.cpp)
  set_target_properties(fuzz_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(fuzz_${name} PRIVATE fuzz_entry)
  add_dependencies(fuzzers fuzz_${name})
  if(NOT STILE_SANITIZE MATCHES fuzzer)
    add_test(NAME fuzz.${name}.SurvivesItsCorpus
      COMMAND fuzz_${name} ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${name}.base64)
  endif()
endforeach()
target_link_libraries(fuzz_inbox PRIVATE stile_handoff)
target_link_libraries(fuzz_inbox_file PRIVATE stile_library)
target_link_libraries(fuzz_mooncake PRIVATE stile_mooncake)
target_link_libraries(fuzz_nixl PRIVATE stile_nixl)
target_link_libraries(fuzz_nixl_listener PRIVATE stile_nixl)
target_link_libraries(fuzz_releases PRIVATE stile_handoff)
target_link_libraries(fuzz_services PRIVATE stile_library)
target_link_libraries(fuzz_weights PRIVATE stile_weights)
