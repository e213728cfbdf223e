Packages: repair. Release: 0.1. Status: current.

# A wiped disk did not notice its loss

**The failure.** At dbc97fd the witness (seed 33, `--hot 150`, short timers) found five blocks of volume 0x3d2a
on l6 alone, 146 s after l0 was wiped.

**How the cause was found.** That volume ranks l8, l6, l0. The blocks were written at 181-186 s. l8 came back with an
old disk at 191 s, and l0 with an empty one at 247 s. Nothing was stuck: neither seems ever to have asked about the volume.

- A start compared the volumes that had blocks on the disk, and three of the host's own at random. Only if one of the
  three was wrongly empty did it compare the rest.
- In that cooperative l0 has 4,505 volumes. At the end of a repeat it had blocks in 375. So three samples miss at least
  three times in four. The old test of a wiped disk had three homes, where all volumes were compared anyway.
- That left l6's routine. It stops at six hosts a step, which is about three volumes in 15 s whatever `reconcile` says.
  With l6's 377 volumes, that works out at about half an hour. The default is 12 hours.

The three tests in `refill_test.go` failed before 408fadc and pass with it.

**Options.** Only the last two were built.

| Option | Why, or why not |
|---|---|
| Lift the routine's bound | Passes the check, but does nothing at the default timers, and adds calls at rest |
| Every start compares all own volumes | With 600 hosts, each would rank 16,384 volumes and call over a hundred others |
| The same, with up to 16 homes | Chosen: one call to each host, and it covers old disks too |
| A disk that started blank compares all, once, when offered an old block | Chosen for any size: one hint reveals the whole loss |

**Runs.** Each was made once, on a shared machine.

| Run | Outcome | Live blocks in 1, 2, 3 homes after `empty-disk` |
|---|---|---|
| dbc97fd, the check | failed | 5, 192, 2333, at 132 s after the faults ended |
| 6c5e345, the check, before the fix | passed | 0, 2, 2490, at 25 s |
| 408fadc, the check | passed | 0, 481, 2064, at 15 s |
| 408fadc, `--scenes power-cut,empty-disk,power-cut`, default timers | passed | 0, 35, 1358, at 16 s |

The check passed without the fix too, so its passing proves little. The tests are the evidence. It counts as soon as
every block is in two homes: the 481 were counted 29 s after the wiped host started, and were not followed further.
In the last run the wiped host had 907 block files before, and 1,029 about 20 s after it started, new writes included.

**Not explained.** l6 reported six blocks to fetch at 0 B/s. Blocks under 35 s old look like that, but it was not confirmed.
