stile_test(movers stile_movers)
