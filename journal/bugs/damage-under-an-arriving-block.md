# Damage to an agent's file under a block that is still arriving goes unseen

**Status:** open.

**Found by** an independent model that tested the operator's tools.

**How it shows.** `dd` overwrote the slots of a running agent's file after some of a block had landed, and before the rest had. The sender saw success, and `receive` gave wrong bytes with no error. A slow link widens the window.

**Cause.** The agent makes the checksum from the slot, when the block is whole. Until then the slot is like any registered memory, which another writer can change.

**Why it is open.** It has a cure, which has not been built.

| Option | What stands against it |
|---|---|
| The sender's checksum, in the commit | It closes the gap, and would spare the agent [its own pass](../hashing-from-memory.md#the-inbox). But the request has a fixed size, and the answer no spare bit to offer a longer one. The sender would hash under its outbox's lock, in a call that must return at once, and would have to read a GPU's blocks twice |
| Watch the file with inotify, and have arriving blocks sent again | It sees `write` and `truncate`, but no store through a mapping. And the event comes only after the write, so a commit can still pass it |
| Hash each piece as it lands | [One wrong sum loses a confirmed block](../hashing-from-memory.md#the-inbox) |

**Test.** `test_damage_under_a_block_that_is_arriving_is_seen` in bindings/python/tests/agent_faults_test.py, which is expected to fail.
