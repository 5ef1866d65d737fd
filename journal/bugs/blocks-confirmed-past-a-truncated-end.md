# Blocks were confirmed into the last page of a truncated inbox file, past its end

**Status:** fixed.

**Found by** an independent model that tested the operator's tools, in 2 of 872 trials of random damage.

**How it showed.** A running agent's file was cut in the middle of a page. Small blocks that fell in the rest of that page were confirmed, 8 of 8, and no later agent could salvage them.

**Cause.** The agent learnt of a truncation only by `SIGBUS`, which a file's last page does not give.

**Fix.** It already looked at the file for each block, to see that it had not been removed. It now compares the size too, and the sender gets `out_of_bounds`.

**Test.** `Truncation.WithinAPageFailsABlockThatEndsBeyondIt`.
