# `stile ping` failed slow lanes that had just answered it

**Status:** fixed. It came with wire version 6, and was never released.

**Found by** the gate, where `PingTimed.PassesLanesThatAreMuchSlowerThanTheFirst` failed once. Run by itself it then failed 3 times in 12.

**How it showed.** Behind relays that pass a packet every 150 ms, a lane answered its pings and was then reported as "Connection reset by peer".

**Cause.** To check who answers on a lane, `ping` dialled the peer's whole address, so the checks of all the lanes crowded each other's relays. Each had two seconds, however long the lane had just taken to connect.
The handshake's extra packet used up what margin there was.

**Fix.** A check dials only its own lane and the first, and has eight times as long again as that lane took to connect.

**Test.** That test, unchanged, then passed 150 times of 150.
