Packages: lab. Release: 0.7. Status: current.

# A seed gives one history

## The problem

Ten runs of the index's simulator with seed 1 gave ten histories. The product draws random numbers at 90 places, and keys, maps, `select` and the scheduler add more.
So the gate drew new luck in each run. It refused changes for bugs that their authors had never been shown, and that nobody could repeat.

## The options

| Option | Why, or why not |
|---|---|
| Pass a source of randomness to every package | It leaves maps, `select` and the scheduler, and so repeats nothing. |
| Patch Go to one processor, no preemption and no collector | A trial repeated 25 runs of 25, and 8 of 10 with the collector on. But it needs addresses to repeat, as maps hash pointers. Those depend on every allocation, and so on the checkout's path. Slow tests cannot run without a collector. |
| Give each `synctest` bubble its own scheduler (kept) | One goroutine holds the turn until it blocks. Preemption, system calls, the collector and other processors then change nothing. Code outside a bubble is scheduled as ever, so one build serves tests on the real clock too. |

Pointers are hashed by a number that their object draws. It is kept in the object's weak handle, which the collector frees with it. That also orders a context's children, with no edit to `context`.

## What still differed

Each row is four seeds of the simulator, run side by side with 1 to 5 processors and `GOGC` from 40 to 220.

| After | Runs with the commonest trace | The next cause |
|---|---|---|
| The first version | 1 of 4 | The allocator yields while it clears a large object, if the collector asks. That ended a turn. |
| Only the program's own yields end a turn | 4 of 5 | Guessed: the next holder could start before the last had updated the bubble's counts. |
| That order fixed | 5 of 10 | Guessed: `cleanHead` stops early if the collector wants to preempt. |
| That ignored in a bubble | 5 of 10 | Found by printing every draw: `select` starts its timers in the order of its channels' addresses. |
| Channels ordered by creation | **10 of 10** | |

Both guesses were real by reading, and stay fixed, but neither moved the count. Printing the draws took three minutes, and should have come first. Files' dates of birth and `sync.Pool` were suspected too, wrongly.

## The race detector

It follows happens-before, and a change of turn makes no such edge. So the gate runs it on the seeded runtime too, and repeats.
A bubble that is never preempted cannot show a bug between two critical sections with no blocking between them. `scripts/search` therefore runs the detector on Go's own runtime.

## What it found at once

The simulated tests had one failure in 1,681, on 10 seeds of 10. Go's own runtime passed it 13 times of 13.
A client that gets no signs must have its body read only while none of its blocks waits. But each block joined the queue from a new goroutine, and the reader could run ahead of that.
Go usually starts such a goroutine in time, and a busy laptop need not. The block is now announced before the goroutine starts.

## The guards

Each of 109 mutants was a build of its own, about 4,000 processor seconds in all, by extrapolation from four. A switch in the product's source would have put 109 ways to turn safety off next to the rules.
The test now copies each guarded function, with its edit, to the top of that function in an overlay. One build and all the runs took 230 processor seconds, a cold cache included.

## Cores for real processes

Each test is a process of its own, taken longest first from measured times. The plan was to let simulations use, at idle priority, the time that real processes leave on their cores.

| Set-up, on 32 virtual cores | Result |
|---|---|
| Real processes on two cores each, beside other work at a load of 160 | 5 of them failed, by deadlines and refusals. The 4 that were run again on cores of their own passed. |
| Simulations at idle priority beside other work | They starved: 500 tests took 11 minutes. The host also took up to 57% of the machine's time, from every core alike, which no priority in the guest can steer. |
| Builds and simulations first, and then the real clock alone (kept) | It is slower, as real processes leave their cores idle while they wait. But a refused change costs more than five minutes do. |

The simulations take about 3,000 processor seconds, and their short set under the race detector about 7,000. That is where to look for time.
A test with no recorded time starts last. `TestGuards` did, and kept 31 cores idle for over two minutes.

Pinning showed two more things, in a run with simulations at idle priority beside it and up to a quarter of the time stolen:

- `TestFaultsUnderLoad` filled its two cores. Its requests come at a fixed rate, so a gateway reached 256 of them, and a key stayed unreadable for a minute. It had passed on two free cores, and now gets four. That looks like `overload-no-recovery`, and was not traced.
- A test that pauses a gateway and then sends it a request failed 2 times of 5, once with a 503 and once with success. By reading, the request was taken in before the signal had stopped the process. `Pause` now waits for that.

## What the search has found

| Part | On | Result |
|---|---|---|
| Seed 1212333230, the 383 longest tests | `76e710f4` | One guard went uncaught, and its test now catches it on every seed. `TestAMorningOnASlowMesh` left 2% of the partitions refusing. That is **not traced**: it passes on `d29ed900`, but any change reshuffles the luck. Both are in the gate. |
| Seed 3254205389, the longest tests for 25 minutes on three cores | `72ca0363` | One guard of leaps went uncaught. Leaps have since been deleted. |
| All 25 fuzzers, at effort 1 | `72ca0363` | Nothing. At the default effort of 10, the first took eight minutes on three cores. |

Its races and scenes have not been run.
