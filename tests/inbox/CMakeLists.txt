stile_test(inbox stile_handoff)
