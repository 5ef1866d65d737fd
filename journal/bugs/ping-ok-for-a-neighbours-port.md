# `stile ping` called a dead peer's lane ok when a neighbour had that port

**Status:** fixed.

**Found by** independent testing of the commands.

**How it showed.** It printed `ok` and exited 0, while an endpoint with the same address gave `peer_failed`.

**Cause.** Each lane was pinged as an address of that one port, which names whoever listens there.

**Fix.** A lane that answers is dialled once more, seeking the peer's whole address, so the handshake judges
it as it does for an endpoint.

**Cost.** One more connection a lane. A neighbour's lane takes two seconds, as a silent one does.

**Test.** `Ping.FailsALaneAtWhichAnotherNodeAnswers` in tests/tools, which fails without the fix.
