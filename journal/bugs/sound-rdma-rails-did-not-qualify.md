# The command that qualifies RDMA cards failed sound ones

**Status:** fixed. All of this ran on Soft-RoCE, in an emulated guest on a busy machine.

**Found by** `./dev rdma`, most of which CI does not run.

**How it showed.** `stile-bench replay --fabric rdma` ended with "lane 0 carried next to nothing by RDMA", though that lane had carried 21 MiB of 75. With no faults at all, 0.3.0 failed so in 4 runs of 4, and the current code in 3 of 4 taken in turn with them.

**Cause.** The check was wrong, and the transport was not. It blamed any lane that had brought under 16 KiB from a peer that had sent 4 MiB. The senders' snapshots showed such lanes as up and never given a byte: the first lane to be ready takes the work, and nothing promises each a share. For most pairs of the trace, 4 MiB is three to five trains. The same rule missed a broken rail between peers that sent less.
A second check, of each lane's total, never fired, since it ran before the totals were added up.

**Fix.** Before the clock starts, each node reads 64 KiB from each of its senders by each RDMA lane, through a spare node whose other lanes are cut. That does not depend on who is given work. The check of totals now runs, for traces of 32 MiB or more. A lane that works but that one pair leaves out no longer fails the run. A broken rail takes 15 s to report.

**Test.** In `tests/rdma/commands_test.py`, these fail without the fix: `test_cards_qualify_though_one_pair_leaves_a_sound_lane_out`, `test_cards_do_not_qualify_on_a_trace_too_short_to_meet_the_bad_rail`. `test_cards_do_not_qualify_if_every_pair_leaves_a_lane_out` holds the check of totals. The test of a rail that passes only small packets is unchanged.
