"""Explains a transfer, takes a lane out of use, and stops a receiver with work on its way."""

import stile

with stile.Node() as sender, stile.Node() as receiver:
    block = bytes(16 << 20)
    region = receiver.register(bytearray(8 * len(block)))
    pages = [(block, region.handle.at(0))]

    receiver.set_lane_enabled(1, False)  # As `stile lane disable 1` would.
    transfer = sender.push(receiver.address, pages, label="request 42")
    transfer.wait()
    stats = transfer.stats
    print(f"{stats.label}: queued {stats.queued:.4f} s, moving {stats.moving:.4f} s")
    print(f"bytes by lane {stats.lane_bytes}, of which {stats.resent_bytes} were sent again")
    receiver.set_lane_enabled(1, True)

    places = [region.handle.at(number * len(block)) for number in range(8)]
    accepted = [sender.push(receiver.address, [(block, place)]) for place in places]
    receiver.drain(30)  # As `stile drain` would.
    receiver.close()
    try:
        sender.push(receiver.address, pages)
    except stile.PeerRestarted as refusal:
        print(refusal)
    for each in accepted:
        each.wait()
    print(f"all {len(accepted)} accepted transfers succeeded")
