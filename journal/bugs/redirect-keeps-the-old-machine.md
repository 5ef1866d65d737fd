# After a redirect, admission takes an endpoint's work for its former machine's

**Status:** fixed.

**Found by** an independent model that read the overload code. It was not reproduced on real processes.

**How it showed.** By reading: the new peer's answers counted as the old machine's, and new work was held if the old machine was slow.

**Cause.** `Turn` was told its peer and machine once, and a busy endpoint keeps its turn.

**Fix.** `Outbound::redirect` tells it again. Verdicts no longer depend on this, since the endpoint turns to the new peer's watch.

**Test.** `AnEndpointOfAnOverloadedNode.IsNotHeldForTheMachineThatItHasBeenRedirectedFrom`. It does not cover the node's call.
