Packages: object, s3. Release: 0.6. Status: current.

# A test let its failed write reach a second seat

**The test was wrong, and not the product.** A run of CI found it.

**How it showed.** In `TestTheOwnerIsToldOfAWriteThatALaptopHasSetAside`, one seat of five takes a write, and is killed half a second later. The write should be set aside when that seat returns.
It was current instead in 1 run of 100 on 0.5, and in 5 of 160 on 0.6.

**Cause.** A failing run printed each seat's digest at the moment of the kill. A second seat already had the write, and the next epoch began with that digest.
Seats compare digests every 15 s, and the test dropped only the gateway's calls. A failed write that a quorum's seat holds may take effect.

**Fix.** The test also drops the seats' comparisons until the kill. Its demands are the same, and it passed 500 runs of 500.
