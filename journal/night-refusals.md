Packages: block. Release: 0.5. Status: current.

# Refusing at night: quickly, before the first byte, and not for deleted data

## The wait before a refusal

A read whose holders all slept waited 2.5 s, and held one of a browser's six connections meanwhile. It now waits 0.4 s, if presence agrees and every awake host that was asked has answered.
On the simulated lines the refusal comes after 450 ms. A retry still waits 2.5 s: a client with three tries would otherwise spend them in two seconds. How often 0.4 s refuses a holder that has just woken was not measured.

## `get-breaks-off`

[The first fix](bug-get-breaks-off.md) sampled eight runs of a large GET, and missed the gaps between them.

| Option | Why, or why not |
|---|---|
| Read a chunk of every block | A seek each: 35 s for 2 GB on one disk, by arithmetic. |
| Use the call that `status` has | It opens each block's file, so the same. |
| **Ask the holders' catalogues** | One read for each volume. It runs beside the first block's fetch. |

The holders of a volume are asked at once, and the first that has everything ends the question. Otherwise a lid that had just closed would cost each download a second.
A range of up to 2 MiB asks nobody, as clips would otherwise cost two more seeks each. It waits for its blocks, which are all under way.

## `night-quota`

A sleeper's share of a quota stayed charged after the member had deleted it.

| Option | Why, or why not |
|---|---|
| Every host keeps every other's list of uploads | Too large. |
| Scale a sleeper's report by the share that was deleted on this host | A backup lives on a few hosts of its own, so other hosts see nothing of it. |
| **Each report names eight uploads, drawn by size** | The index says whether they still live. A report grows from about 50 to 220 bytes a member. |

With ten homes, eight asleep and half of 0.9 quotas deleted, the member could store 0.76 more in one run, where 0.55 was free. Reports lag, which [already allowed](bug-night-quota.md) up to 0.25 too much.
An upload that is still under way counts as deleted on a sleeper until its record is written.
