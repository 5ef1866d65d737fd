"""An ordinary mpi4py program: the rounds of windows.c, with the same dialogue.

Its window is dynamic, its blocks move by request, and its epochs are all passive.
"""

import os
import signal
import sys
import time
from array import array

from mpi4py import MPI

BLOCK_WORDS = 1 << 16
TICKETS = 8
TICKET, SWAPPED, LOCKED, BLOCK = range(4)
# Blocks are cut from this. Made afresh, they would take most of a round, and few kills
# would meet an operation.
NUMBERS = array("q", range(1 << 40, (1 << 40) + 2 * BLOCK_WORDS))

world = MPI.COMM_WORLD
rank, ranks = world.rank, world.size
exposed = array("q", bytes(8 * (BLOCK + BLOCK_WORDS)))
window = MPI.Win.Create_dynamic(comm=world)
window.Attach(exposed)
bases = world.allgather(MPI.Get_address(exposed))


def expect(what, found, expected):
    if found != expected:
        print(f"rank {rank}: {what} is {found!r:.80}, not {expected!r:.80}", file=sys.stderr)
        world.Abort(1)


def at(owner, word):
    return bases[owner] + 8 * word


def word(value=-1):
    return array("q", [value])


def block_of(round_, writer):
    first = (round_ * ranks + writer) % BLOCK_WORDS
    return NUMBERS[first : first + BLOCK_WORDS]


def pass_blocks(round_):
    near, far = (rank + 1) % ranks, (rank + 2) % ranks
    block = block_of(round_, rank)
    window.Lock_all()
    window.Rput(block, near, at(near, BLOCK)).Wait()
    window.Flush(near)
    world.Barrier()
    window.Sync()
    window.Rget(block, far, at(far, BLOCK)).Wait()
    expect("the block put", exposed[BLOCK:], block_of(round_, (rank - 1) % ranks))
    expect("the block got", block, block_of(round_, near))
    window.Unlock_all()


def draw_ticket(owner):
    one, ticket = word(1), word()
    window.Lock(owner, MPI.LOCK_SHARED)
    window.Fetch_and_op(one, ticket, owner, at(owner, TICKET), MPI.SUM)
    window.Unlock(owner)
    return ticket[0]


def add_one_by_swapping(owner):
    guess, found = word(), word(0)
    window.Lock(owner, MPI.LOCK_SHARED)
    while found != guess:
        guess, wanted = word(found[0]), word(found[0] + 1)
        window.Compare_and_swap(wanted, guess, found, owner, at(owner, SWAPPED))
        window.Flush(owner)
    window.Unlock(owner)


def add_one_under_lock(owner):
    value = word()
    window.Lock(owner, MPI.LOCK_EXCLUSIVE)
    window.Get(value, owner, at(owner, LOCKED))
    window.Flush(owner)
    value[0] += 1
    window.Put(value, owner, at(owner, LOCKED))
    window.Unlock(owner)


def play(round_):
    turn, owner = divmod(round_, ranks)
    pass_blocks(round_)
    tickets = []
    if rank != owner:
        tickets = [draw_ticket(owner) for _ in range(TICKETS)]
        add_one_by_swapping(owner)
        add_one_under_lock(owner)
    count = (ranks - 1) * TICKETS
    drawn = sorted(world.allreduce(tickets))
    expect("the tickets drawn", drawn, list(range(turn * count, (turn + 1) * count)))
    if rank == owner:
        adds = (turn + 1) * (ranks - 1)
        window.Lock(rank, MPI.LOCK_SHARED)
        expect("the counters", list(exposed[:BLOCK]), [adds * TICKETS, adds, adds])
        window.Unlock(rank)


def exists(name):
    return world.bcast(os.path.exists(os.path.join(sys.argv[1], name)))


def say(line):
    world.Barrier()
    if rank == 0:
        print(line, flush=True)


signal.alarm(150)  # In case whoever was to stop it has gone.
say("ready")
rounds = 0
while not exists("stop"):
    play(rounds)
    rounds += 1
say(rounds)
while not exists("exit"):
    time.sleep(0.001)
window.Detach(exposed)
window.Free()
