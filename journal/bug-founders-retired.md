Packages: index. Release: 0.4. Status: current.

# Once the founding laptops were replaced, a device that started got 503

**Found by** a model tester of the commands, on real processes.

**How it showed.** With 20 buckets, about half of the first requests failed after every start, though all laptops were awake.

**Cause.** A device starts each partition from its founders. Its searches for later epochs shared one limit of a search in 2 s, so most rounds ran out of time before their turn.

**Fix.** The first search after each epoch is outside that limit (`quorum/directory.go`). That also covers founders, or any known seats, that merely sleep.

**Test.** `TestANewDeviceFindsEveryBucketThoughTheFoundersAreGone`.

**Cost.** Three more calls for each partition in use whose seats fall silent, once in each epoch.
