Packages: mesh. Release: 0.6. Status: current.

# During a flood of keys, a new device took over half a minute to get in touch

**Fixed.** **Found** in the simulator, with `keyroute-lab mesh key-flood --nat --punch --seed 1`. A model tester of the network found the cause.

**Cause.** Strangers share a budget. The flood's small packets held it below the cost of one full packet, so a newcomer's keepalives fitted, but its handshakes and paths did not.

**Fix.** Every draw on that budget needs room for a full packet, whatever its own size.

**Test.** `TestAFloodOfSmallDrawsLeavesRoomForALargeOne`. In that simulation the slowest of the five newcomers is now in touch after 8.1 s.

**Cost.** None seen.
