# `STILE_HOST` overrode a settings file whose lanes were the default ones

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** `STILE_CONFIG` listed 127.0.0.1 to 127.0.0.4, and the node listened on the network.

**Cause.** `Config::from_environment` took lanes that equalled the defaults for none. So did the Mooncake engine, which lost its given port when only the first was mended.

**Fix.** It reads the file over settings that have no lanes, and so sees whether the file has any.

**Test.** The end of `test_the_environment_gives_a_node_its_key_and_its_host` in bindings/python/tests/host_names_test.py fails without the fix, and so does `test_a_settings_files_lanes_count_though_they_are_the_defaults` in mooncake_ports_test.py.
