# Of two agents that started together, one could replace the other's living control socket

**Status:** fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** Both said that they were ready, and one could not be reached. Unaided, it took 881 starts.

**Cause.** Finding a socket dead and removing it were two steps, and a socket that is bound but not yet listening looks dead.

**Fix.** From the probe until it listens, a server holds a lock on a file beside the socket, `SOCKET.starting`, which it then
removes. Whoever finds that locked is told that the socket is in use.

**Test.** `ControlSocket.GoesToOneOfTwoServersThatStartTogether` in tests/tools/control_socket_test.cpp runs the race 1,000 times.
Without the fix it failed in round 145.
