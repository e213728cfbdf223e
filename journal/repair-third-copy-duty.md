Packages: repair. Release: 0.3. Status: current.

# Who answers for a third copy

## Problem

After a full-size preload, 2 of 25,919 blocks stayed in two homes for over three minutes (7aeadd9), and earlier 4 or 5. The third holder was up, and nothing was logged.
Two earlier fixes, for a lost stand-in and a stalled order, had not touched it.

The duty travelled in the writer's request: one holder was to have the copy made, and the other to check 30 s later. A writer that resends names as the third
the host that it last saw fail. If that host stored the block after all, each holder names the other. The check was set only when a call ended with a receipt, so a cancelled call left none.
I did not see this in a log, but a test that sends such requests fails on the old code.

## Options

| | Cost | What it leaves open |
|---|---|---|
| Set the check on the cancelled path too | None | Every other way for a request to name the wrong hosts |
| Every holder checks each block with both others | Four calls and four reads of the block | The same, if the request leaves a holder out |
| **Every holder compares the volume with its plan after 35 s** (a257e8c) | Four calls for each volume that is written to, each 35 s | Nothing that the writer controls |

Only the last was built. It deleted the check, as comparisons already cover stand-ins and restarts. A copy that nobody urged now takes up to 45 s rather than 30.

While testing it, an old test failed by chance: a holder that stalls kept its head start, so each batch of third copies lost 10 s. It now loses that for a minute.

`host-backups` on three seeds (906ceda) had third copies at a p99 of 4.2 to 8.2 s, and none missing.
