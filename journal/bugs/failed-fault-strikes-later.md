# `stile fault` reported failure, and the fault then struck and lasted

**Status:** fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** The command timed out on a paused agent. When the agent went on, it killed every lane until somebody cleared a
fault that they had been told had failed.

**Cause.** The server carried out a request from its backlog though the client had hung up, and the client did not say that the
outcome was unknown.

**Fix.** The server passes over a request whose client has gone. It may still be stopped just after it has looked, so the error
also says that the request may have taken effect.

**Cost.** A script that writes to the socket by itself must wait for the reply. It may close its sending side.

**Test.** `ControlClient.ThatGaveUpLeavesNoFaultToStrikeLater` in tests/tools/control_socket_test.cpp, which fails without the
fix.
