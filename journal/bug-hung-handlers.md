Packages: index. Release: 0.7. Status: open.

# Checks piled up behind an epoch that could not be stored

**Found** by reading, after [a laptop ran out of memory](full-size-0.7.md#a-laptop-ran-out-of-memory). It is not proved to be that run's cause.

**Cause.** A check that found another epoch at another host started a task to learn or teach it, and was followed up every few seconds.
Nothing bounded those tasks. While the epoch could not be stored, each verified a chain and then waited. A hearing can hold them for
minutes. A commit that goes on reading holds them for a minute, during which the store refuses nothing and logs nothing.

**A fix, which was taken back.** In `b9a56099`, a host settles one dispute at a time for each other host and partition.
With it, `TestAMorningOnASlowMesh` failed with one of the gate's seeds: a partition's seats did not agree within 25 s. The fix may slow a morning, or may only have changed that test's luck, which is poor. That was not traced, so the pile-up remains.

| One partition, four other seats awake, a commit of 55 s, simulated | Goroutines that wait |
|---|---|
| Before, 10 runs | 31 to 40 |
| After, 60 runs | 4 |

Its test is in that commit. At that rate, 100 partitions of 15 seats would gather some 13,000 in a minute. That is an estimate.

**What fits the run.** The laptop gained 300 to 600 goroutines a second, with about 5 KB of heap and 3 ms of processor time each. It logged nothing.

**What is still unknown.** Whether its epochs were held up, and by what. In the same run, another machine used 0.7 of a core more from 145 s to the
end, with no rise in goroutines. That looks like a loop that never rests, and none was found. Sweeps of a riddled index file take no rest, and were not tried.

**Wrong guesses,** each dropped after reading only:

| Guess | Why not |
|---|---|
| Stuck handlers | `rpc` admits 2,048, and releases each once |
| A deadlock on the store's lock, or a leaked turn at the disk | The metrics still came, and every way out of a wait returns its turn |
| The mesh's timer, which each call sets again while a deadline is due | A tick leaves no deadline due for long |
| The timers of `rpc` | Every wait of an exchange is positive, and every train makes progress |
| Coroutines of `iter.Pull` | Both users stop theirs |
