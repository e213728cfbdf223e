Packages: lab. Release: 0.5. Status: replaced by [measured times and seeded tests](seeded-runtime.md).

# A quick set of tests

## The problem

The README's test command took 7 minutes on 32 cores, and 49 on two. The aim is 5 minutes on four.

## What was measured

Each test ran under `-short` in a process of its own, and was stopped after 8 s of processor time. Of 1,503 tests:

| Those that take under | Tests | Processor seconds |
|---|---|---|
| 1 s | 1,233 | 172 |
| 2 s | 1,332 | 314 |
| 5 s | 1,437 | 646 |

Four cores have 1,200 s in five minutes, and a build from nothing takes about 500. So the line is at 2 s.

## The options

| Option | Why, or why not |
|---|---|
| Make the slow tests skip themselves under `-short` | The race detector runs the short tests, and would have lost about 170. |
| Leave whole packages out | The index and repair would have no quick tests at all. |
| A list of names for `go test -skip` (kept) | Nothing else changes. A new slow test runs until somebody lists it, and a stale name does no harm. |

Two tests of real processes are added, so that the quick set shows that the program works.

With an empty build cache, on four cores of a machine whose load was about 130, the set took 915 processor seconds and 7 minutes. On free cores that is 4 minutes by arithmetic.

## Tests that could not fail

`knownbug.Sometimes` is gone. Most of its tests ended with their bugs. Two are pinned to the versions of their clients, and that of `sparse-night` plays evenings until one fails, as about every second does.
