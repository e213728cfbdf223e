Packages: lab. Release: 0.3. Status: current.

# A lab that does not flatter the store

## The problem

Three things made the lab kinder than a real cooperative. One member owned every gateway, so no request took a guest's path. A run
draws one set of sleepers, so whether the film was readable was luck. And nothing bounded extra copies, on disks that are nearly empty.

## Choices

- **Members.** Each gateway is now a member, and accepts each shared bucket before the preload. Granting one by one would take 400
  changes of each of 91 policies, and cannot reach 4,000 at all, so a program without `bucket share --all` runs with one member.
  That favours the released program in every comparison. `up`, the drills and the witness keep one member, as they use one bucket name everywhere.
- **The spare limit** divides the bytes of live objects' copies beyond three by those objects' bytes, after the preload and again after the run.
  Counting only copies that hosts call spare would take their word for it. Blocks that await collection count on neither side.
- **Unreadable shares** come from 400 draws of sleepers over the copies that the audit found.
- **The third copy's delay** was taken from the copies left at the end. A stand-in hands its copy on and drops it, so the audit timed the
  hand-over and not the third copy. Hosts are now also asked during the run, each every 20 s. A copy that comes and goes between two
  questions is still missed, which can only make the figure worse.
- **`needless_repair` before any lid had closed** was the same hand-over: the first census counted a stand-in as one of three.
  The lab now waits for stand-ins to finish.
- **A gateway whose only open peer is in its own home** never started, as no emulated router hairpins. It now gets that peer's LAN address.

## One harness

There were six launchers, five load generators and four history checkers. Now one package starts, freezes and ends processes for the lab,
the drills, the witness and the end-to-end tests. The drills and the end-to-end fault test use the lab's generator, and that test its checker.

A single type for a whole cooperative was planned and not built. The three ways to found one (`keyroute demo`, the members' commands and
`keyroute provision`) are each under test, so merging them would have removed coverage. `lab/transfer` runs no node, and
`scripts/crowded-clients` needs clients that retry, which the generator must never do.
