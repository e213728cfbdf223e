Packages: lid. Release: 0.3. Status: current.

# Keeping laptops awake, and NetworkManager

**Problem.** Nobody types on a donated laptop, so its idle timer would put it to sleep for most of the day. And in the [simulated weeks](index-nights.md), no rule for seats served the night unless
some laptops stayed awake: with none, the index lost eight hours a day to the data, and with one in twenty it lost none.

| Option | Verdict |
|---|---|
| Tell members to change their power settings | Most would not. |
| Always block all sleep | A laptop would run on in a bag. |
| Block idle sleep on mains, and the lid only with `--stay-awake` | Kept (`7f0ef0c`). |

A host counts as never sleeping only if the system granted the lid, or it has been awake for 20 hours. macOS and Windows let no program take the lid. In the guest of `scripts/try-service`, logind granted the idle lock to
a user who had logged out. The lid's lock, GNOME, KDE, macOS and Windows have not been tried.

## NetworkManager

It hears of a sleep when the node does, and takes the network down at once. A node without root cannot stop that, so it gives up when its routes go, and a hook that root installs holds the network for 4 s.

The trial's guest now runs NetworkManager 1.42.4, on systemd 252. It ran twice, on four cores of a machine whose other cores were overloaded.

| Step | First run | Second run |
|---|---|---|
| Lid, with the hook | 1,024 seats: out of time, none with records left | 598: out of time, none with records left |
| `systemctl suspend`, with the hook | 452: out of time, two with records left | 433 in 4.3 s |
| Reboot | 289 in 3.8 s | 379 in 4.4 s |
| Suspend without the hook | gave up 1.7 s after NetworkManager's notice | 2.2 s |

The hook works, as no hand-over with it ended for want of a network. But the trial demands every seat, and **failed both times**. The two seats with records had queued behind
[empty ones](index-seven-seats.md#empty-partitions), which was fixed between the runs. A reboot does not use the hook, and took 12 ms a seat where it [once took 4](hosting-hand-over.md#the-leaver-only-listens).
