stile_test(ports)
target_sources(ports_tests PRIVATE ../registry/etcd_server.cpp)
target_link_options(ports_tests PRIVATE LINKER:--wrap=socket)  # See vrf_test.cpp.
