Packages: index. Release: 0.4. Status: current.

# `retire` called a laptop safe to unplug while it held index records without a seat

**Found by** a model reviewer of the commands, by reading, and then shown in simulation.

**How it showed.** A laptop that a rescue had given up came back, and was retired before it had handed in the writes that only it had. They were lost. A carrier of a parked partition was let go too.

**Cause.** `retire` asked only whether the laptop still had a seat.

**Fix.** It also waits until the seats of each rescued partition have looked at the laptop's records, and until each partition that it carries has started again.

**Tests.** `TestALaptopRetiresOnlyOnceItHasHandedItsWritesIn` and `TestACarrierRetiresOnlyInTheMorning`.

**Cost.** A retirement at night may end only in the morning.

**Not covered.** A record that waits for a second home does not hold a retirement up, as that home may never come. The seats [remember](bug-rescue-one-at-a-time.md) that this one has shown it.
