# A drain succeeded while a sender with accepted work was cut off or paused

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** `stile drain` exited 0 after 8 s of a cut, the node was restarted, and four accepted blocks failed. A sender on another host with the default lanes, which cannot be dialled, did the same when it was paused.

**Cause.** A sender counted as gone once it had no connection, though the node closes those itself. One that could not be told counted as done after a quiet second.

**Fix.** A sender is gone only if at least half of its lanes refuse or lead elsewhere, and none leads to it; or if it hung up itself and its sessions have ended. One that cannot be told is waited for while it is connected.

**What failed.** The first fix asked for a refusal on every lane. An independent model that tried to break the fixes of drains showed that a dead sender then held the drain for good if one lane was down, or if its container had gone.

**Cost.** A drain does not end beside a host that has lost power, nor while an idle peer that cannot be dialled keeps an endpoint open. To ask over the peer's own connection would cure the second, and takes a new frame.

**Test.** `Maintenance.NorOneWhoseConnectionsItHasClosedItself` and `ButAPeerThatHasStoppedIsKnownForThatThoughALaneIsDown` in tests/operations. The sender on the default lanes takes two hosts, and has been shown only by the tester's scene.
