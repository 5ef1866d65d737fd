# Receivers of weights follow each other in a ring, and stand still for seconds

**Status:** open. It costs only time.

**Found by** a search for [another standstill](../weights-by-content.md#the-historys-one-failure).

**How it shows.** On busy cores, one of 201 fetches by seven processes took 6 s, where the others took under one. On the virtual clock, with random pauses of up to half a second and a seed that is killed, 185 of 4,000 fleets then took over 5 s, and the worst 27 s.

**Cause.** A member that is late loses its place, and is referred down the line. Members with equal prefixes serve whoever is referred to them, so it can end up behind its own heir. Each hears a living source, and looks around only after 5 s. The ring can then form again, until half the timeout has passed.

**Fix.** None has been tried. A member sees only four of those above it, so it cannot tell a longer ring from a line whose seed has paused.

**Test.** `AFleetKnownIssue.CanStandStillForSeconds…` in tests/weights/fleet_test.cpp.
