# A queue of 100 ms or less sets no limit, however much it loses

**Status:** fixed in part: not for a very short queue.

**Found by** an independent model that tested the new search on real processes.

**How it showed.** Sixteen nodes kept one peer's link half full, and offered twice its rate for 4 s. A minute later a third of their trains still got through, at 22 dials each, and living peers failed after 30 s. The old search did worse, with 131 dials.

**Cause.** Admission took only a delay of over 100 ms for an overload. And each node's hundred endpoints shared one watch, so each answer earned them all a dial.

**Fix.** On a node with over twelve late contacts that is losing dials, a connect through any queue counts as late. A watch's rest behind a full queue grows with its endpoints at work. The scene then had 1.0 dials a train, and no failure.

**What is left.** In simulation, at 80% load behind a queue of only 20 ms, such senders take from 19 to over 35 s to catch up after a cut, at 1.5 to 3 dials each. Small changes to the search move that much.

**Test.** tests/scenes/many-senders-survive-a-surge, `ANode.IsOverloadedByAQueueThatOverflows*`, and `sim.fleet.AndSixteenNodes*`.
