stile_test(values)
# So that timely_test.cpp can stop a thread as it reads the clock.
target_link_options(values_tests PRIVATE LINKER:--wrap=clock_gettime)
