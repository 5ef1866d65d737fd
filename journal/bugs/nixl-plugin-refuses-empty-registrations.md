# The NIXL plugin refused a registration of no bytes

**Status:** fixed.

**Found by** an independent model that tested NIXL.

**How it showed.** Registering a list with an empty buffer failed, though `stile.nixl` accepts it.

**Cause.** Only the Python agent left such buffers out. The plugin gave them to the node, and metadata could not describe them.

**Fix.** The backend accepts them, with no key. A peer of 0.3.0 refuses metadata that lists one.

**Test.** `RegistersAndDescribesMemoryOfNoBytes` in tests/nixl/agent_test.cpp. The plugin itself was not built or run.
