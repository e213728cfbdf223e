Packages: clock. Release: 0.5. Status: current.

# One clock

## The problem

Eleven places compared the wall clock with the monotonic one, each in its own way. Three of them watched for a sleep. Those that counted time awake
used `time.Since`, which on Windows counts sleep too (read in Go's source, not run), so generations would end early there.

## The options

| Option | Why, or why not |
|---|---|
| One goroutine for the process, which counts time awake by ticks | It sees a paused process too. But simulations run many nodes in one process on a virtual clock, which a global goroutine is outside of. |
| A clock object for each node, passed to every part | It works in simulations, but adds a field to a dozen configurations, and most uses need only one moment. |
| A value for a moment, with three questions (kept) | `Elapsed` is an upper bound, for freshness. `Awake` is for waits. `Asleep` is the difference. The system's part is one function. |

A pause shows on no clock, so one type, `Watch`, looks at the time again and again. Its three users keep their own thresholds.
I first gave all of them one of 1 s. A time server's correction would then have reset a laptop's count of nights awake, so that was dropped before it ran.

## Left alone

The mesh is public and imports nothing of ours, so it keeps its own few lines. The clerk counts a week in ticks, since it counts only time in touch.
The Windows part has been compiled, and has never run.
