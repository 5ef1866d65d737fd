stile_test(ports)
target_sources(ports_tests PRIVATE ../registry/etcd_server.cpp)
