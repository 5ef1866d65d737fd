stile_test(same_host stile_node)
