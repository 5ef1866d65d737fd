# A node that takes a lost peer's ports answers for it

**Status:** fixed in part: [not for fixed ports](../chosen-ports.md), typed text or a copy of a machine.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** `lookup`, `resolve`, `ping` and `reset` succeed at another member that has those ports, and a lookup gives that one's handles. A copy of a running virtual machine passes for its original even with an incarnation.

**Cause.** An address names sockets. A restart and a newcomer send the same bytes, and a copy has the same secrets.

**Fix.** [None is possible by address](../../docs/internals/identity.md#what-no-design-can-tell), while a restarted peer is to be found again. A handle goes only to its owner, and a name in etcd tells a newcomer apart.

**Attempts to refute it.** An independent model tried three. To pin an address to the first process that answered locks out every restart. To compare machine, user and program refuses an upgrade or a new container, and admits the likeliest newcomer, another replica.
A secret on disk is a name that someone must give out, as etcd's is, and a clone copies it. A clone could learn of itself from the hypervisor's generation ID, where there is one, but only after it has begun to run.

**Narrowed.** [A call or a notification](notification-by-a-dead-processs-address.md) no longer reaches a successor before a reset.
To follow no successor that lacks the peer's name was not built: a program without etcd could then never recover from a restart by a reset, which promise 9 says is enough.

**Test.** `test_a_newcomer_on_a_lost_peers_ports_…` in bindings/python/tests/known_issues_test.py is expected to fail. The copy has none, since it takes a hypervisor.
