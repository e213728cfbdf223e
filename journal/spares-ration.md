Packages: repair. Release: 0.3. Status: current.

# Who decides which blocks get spare copies

## Problem

In `cold-peak` nearly every miss had all three copies asleep: 2.7% of blocks with 30% of laptops asleep. A quarter of the raw disk was
unused. Spare copies had to stay under 0.75 bytes for each live byte at any mix of sizes, and go where they save most reads.
No host knows the mix: at the lab's size a host holds 100 MB, of which 16 MB packs are anything from none to most.

## Options

The first three were worked out on paper for `cold-peak`'s data, with Poisson numbers of packs on a host. Only the last was built.

| Who has the budget | Previews unreadable, 30 / 50% asleep | What goes wrong |
|---|---|---|
| Nobody: a fixed table by size | 0.02 / 0.8% | A store of previews gets four spare bytes for each live one. |
| Each spare host, a quarter of what it must hold | about 0.035 / 0.9% | With a few large files, spare hosts hold nothing and so have no budget. |
| Each holder, for its own blocks | about 0.07 / 1.1% | Holders without packs are poor. Among 3 MB photos, rounding wastes 13%. |
| **A pool of up to 320 hosts, through one tally** | 0.024 / 0.77%, by the audit at full size | A host to trust, and to wait for when it sleeps. |

The tally keeps a sleeper's last report, on disk, so sleep never changes the ration. A false tally or report can waste only spare copies.
Gossiping every host's table would need no tally, but is about 36 KB a host and changes with every write.

Spare copies got a second block store rather than a flag in the first. Receipts, quotas, digests and the rule for deleting then
cannot see them, so none of those safety arguments changed.

## Results

`cold-peak` at full size went from 99.13% on time and 98.30% by bytes (a12b2de) to 99.61 / 98.49% with spare copies and the old reader
(85a97ad, 240 s), where 0.04% still had every copy asleep. With the new reader (4b2991f, 150 s) it was 99.95 / 99.44%; the lab called that run
invalid. Hosts held 0.72 spare bytes for each live one. At a tenth of the size they settled 22 s after the preload.

## What I got wrong

- **Deleted data paid for spare copies.** It stays on disk for days, so a store that overwrites large objects would have passed its setting.
  I saw this by reading the audit, not in a run. Sponsors now ask the index what is live when writes pause. Asking every minute would have
  added about a fifth to the index's calls.
- **The ration stopped at the last lot that had data**, so a new upload in a later lot got a copy fewer. It now covers empty lots.
- **It stopped at the first lot that did not fit**, so one much-read film could have taken every preview's copies. That kind is now closed and the rest go on.
- **Lots were drawn by upload.** A restore needs every pack, so copies for 45% of its packs are worth nothing. They are now drawn by volume.
- **An upload was popular after 64 block reads at its sponsor.** Clips, a tenth of the bytes read, never got there, and were 57 of 138 sleep misses. It is 12 now.
- In one full-size `evening-peak` the copies never settled. My guess is a sponsor that polled, with a growing pause, while it lacked a block. It now waits for repair's word.

Reads are counted only at sponsors, which see between a third and a seventh of them, and more of the large ones. That is why a kind must be
four times off its expected share before reads count at all.
