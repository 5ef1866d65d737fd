stile_test(mooncake stile_mooncake)
