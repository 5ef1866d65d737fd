# For the Mooncake engine, a name is a lease

**Problem.** A raw address does not say which process it is for, and a replaced process often has the same addresses as its successor. If it and its sender were cut off from etcd together, writes
returned 0 and landed in it. Some 600 lines of Python and C++ guessed whether a silent etcd was silent for everybody. To the sender, "etcd is down" and "we two are cut off" look the same.

| Option | Why not, or why |
|---|---|
| Go on with the known process while etcd is silent | The wrong answer above |
| Ask etcd before each transfer | It puts etcd on the data path, and the shortest outage fails everything |
| A lease from etcd's word alone | A restored backup confirms the predecessor |
| A lease from the holder's word alone | A paused machine's clock stands still, and it vouches for itself |
| **A lease from both, which the successor waits out** | Chosen. It costs 12 s in `initialize`, and transfers fail in an outage of over 10 s |

It is written once, as `LeasedNames`. The engine adds the holder's 16 bytes to the round trip that each transfer made already, and asks `may_begin`.

**Smaller choices.**

- **Ten seconds.** An election in etcd, a paused peer's verdict and a retry fit in it, and it is small beside loading a model.
- **One small request confirms all of a sender's names.** Reading each name every second is 16 million keys a second among 4,096 nodes. Reading only names in recent use makes an idle peer's lease
  lapse, so a short outage would fail it. Instead each write of an entry changes one key under the prefix, and names are read again, in one nested transaction, only when that has changed. It is
  random, not a count, since a count would repeat after a restore.
- **Equal lengths** are enforced by a key for each holder, on its lease. One key for the prefix would have to be deleted by hand to change the setting. A successor with a shorter lease than a
  predecessor that has not released the name also waits for the difference.
- Etcd showing a vacant name, or an earlier claim, only stops renewing the lease. To end it would fail transfers to a sound peer at every restore.
- An etcd that flaps, say 3 s away and 1.7 s back, fails transfers after one lease. Each outage could be another restore, so the times between cannot be added up.

**Can a name that nobody held be quick?** Not safely, so it is not. An entry that expired or was released does show that the predecessor's lease is over. But one that was deleted by hand,
or lost to a restore of an older backup, is just as absent, and then the predecessor is still being written to. Two tests have those scenes.

| Option | Why not |
|---|---|
| Skip the wait if the name is absent | The wrong answer above |
| Ask another engine to vouch that etcd has lost nothing for a lease | The ranks of a cluster start together, so when it matters none is old enough. It also misses a deletion |
| Return at once, and wait in the first registration, behind the loading of a model | Until then a probe or a notification would reach the predecessor and give 0, though the successor has started |

`name_lease_s = 3` makes the wait 5 s.

## Tests that were replaced

Successors in these scenes now wait out the lease, as every engine does outside the tests; most use one of 4 s.

| Was | Is |
|---|---|
| known/mooncake-name-stays-with-ousted-process | `test_a_peer_and_its_sender_that_are_both_cut_off_from_etcd_stop_before_a_successor_starts` |
| known/mooncake-wait-outlasts-a-cut-off-peers-name | `test_a_first_write_works_though_the_name_of_a_peer_that_is_cut_off_is_about_to_expire` |
| `test_nor_one_that_does_not_know_while_its_successor_is_cut_off_from_etcd`, expected to fail; `test_nor_if_the_sender_has_missed_the_outage` | The first passes, by handle too. A sender no longer watches for outages |
| `test_nor_if_it_is_the_first_to_renew` | The same, also in an emptied etcd and by handle |
| `…is_used_until_it_has_a_successor` | `…is_used_only_within_its_lease`. The behaviour has changed |
| `test_a_peer_whose_key_was_deleted…` | The same, with the claim's key deleted too. Otherwise the holder, which answers, would keep the name |
| `…only_one_transfer_waits_for_it` | `…no_transfer_waits_for_it` |
| `test_a_peer_whose_clock_has_stood_still…`, `test_nor_if_that_follows_a_long_rest` | `test_nor_if_its_clock_has_stood_still`. Earlier readings of the clock play no part |
| `test_nor_because_etcd_was_answering_it_slowly[1.4]`, expected to fail | `test_nor_if_each_answer_takes_longer…`, still expected to fail |
| `…no_descriptor_left_does_not_take_etcd_for_silent` | `…no_descriptor_left_to_ask_etcd_does_not_outstay_its_lease` |
| `test_a_registration_is_refused_though_it_follows_the_call…`, expected to fail | `test_a_registration_that_is_concurrent_with_the_call…`: either order is valid |
| Those of engines that "tell no times", publish no name or are of "the last" release, and of the listing for them | Gone, with older releases |
