stile_test(registry stile_bench)
add_dependencies(registry_tests stile-bench)
