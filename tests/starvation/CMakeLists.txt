stile_test(starvation)
# It replaces operator new, as the C++ part of the thread sanitizer's runtime would.
if(STILE_SANITIZE STREQUAL "thread")
  target_link_options(starvation_tests PRIVATE -fno-sanitize-link-c++-runtime)
endif()
