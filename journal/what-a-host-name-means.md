# What a host's name means

**Problem.** Mooncake listens on every address whatever it is told, so engines tell it anything: LMCache `0.0.0.0`, others the machine's name, which Debian maps to 127.0.1.1,
or `fd00::2` and a port joined by a colon. Stile refused the first and the last, and for the second listened on loopback in silence.

| Option | Why not, or why |
|---|---|
| Always listen on every address | Whoever names the fabric's address would open their memory on the other networks too, and lanes would not follow their card |
| Warn, and change nothing | The engine still could not be reached |
| **Listen everywhere only when the name picks no card** | Chosen |

- **The machine's own name is judged in `Node::start`**, since only there is the key known. Without one it stays on loopback, as programs that work today expect. It holds for every interface that way.
  At first only the kernel's host name counted, which missed an alias on the same line. Now any name for 127.0.1.1 does, since Debian keeps that address for this.
  Other names for loopback are left alone: whoever wrote one in /etc/hosts meant it.
- **The advertised address is a guess,** and the default route is often the management network. So the Mooncake engine keeps to the host in the peer's name for all four lanes.
  `Node::resolve` does not, since its result is passed on to third parties. Where the guess is wrong for them, `STILE_HOST` overrides it.
- **`fd00::2:7000` is ambiguous.** The library refuses it. Mooncake takes it for an address with port 12001, which nobody means, so in a peer's name the engine takes the last group for the port.
- Link-local addresses stay refused: a lane's address has no room for a zone, and a zone means nothing on another host.
