stile_test(hostile)
target_sources(hostile_tests PRIVATE ../registry/etcd_server.cpp)
