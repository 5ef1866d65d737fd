stile_test(weights stile_weights)
