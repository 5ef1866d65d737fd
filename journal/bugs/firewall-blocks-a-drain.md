# A drain does not end beside an idle sender whose firewall rejects connections

**Status:** open.

**Found by** an independent model that tested the operator's tools.

**How it shows.** A sender keeps an endpoint open, and its host rejects incoming connections by ICMP, as firewalld does. `stile drain --for 8s` says that it has not answered. With a TCP reset it says that the sender cannot be told.

**Cause.** A drain tells its senders by dialling them, and [must wait for one that may only be cut off](drain-succeeds-while-a-sender-is-cut-off.md).

**Fix.** None was tried. To ask over the sender's own connection takes a new frame.

**Test.** [tests/known/firewall-blocks-a-drain](../../tests/known/firewall-blocks-a-drain), which is expected to fail.
