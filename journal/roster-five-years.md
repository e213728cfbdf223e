Packages: roster. Release: 0.3. Status: current.

# Five years of roster in a laptop's memory

**Problem.** With 6,000 admissions, 2,000 departures, 12,000 revocations and weekly settlements, the roster took 38 MB of heap. Each change allocated 155 MB and rewrote a 21 MB file.
Forgetting nobody, ballots that name a device, and key eras all add to that.

| Option | Heap | Verdict |
|---|---|---|
| Prune, and keep whole statements in memory | about 25 MB, estimated | Too much beside a host's work. |
| **Prune, keep statements on disk, and hold only what the fold reads** | 18.1 MB, then 15.6 MB | Built. |
| Fold from a summary of the anchored past | about 7 MB, estimated | Nodes would summarise at different times, so their digests would differ. A late ballot would have to thaw it. |
| Have each settlement sign the state, and drop all before it | about 3 MB, estimated | A device that slept for months could not check its way forward, and most homes could forge a member's era. |

Votes for final motions are dropped, and a settlement keeps the lowest ballots that prove it. The file became a log, so a change appends.
Gossip lists IDs and then fetches what is missing. It used to send a whole bucket, which would now mean 280 reads and 70 kB for each change, and would let a stalled disk hide a revocation.

**Wrong guess.** I expected 13 MB. Go's `unique` table, used to share keys, cost 1.7 MB of its own, and the map of motions cost 1 MB in each of the two states that are alive during a change.
Replacing both took a real host from 59 to 56 MB at rest, and from 84 to 75 MB at its peak.

**Old states.** A later heap profile, after five changes in a row, showed three states alive: calls to sleeping hosts held the one that they began with. Gossip now holds only
a digest, and states share their settled past. The peak fell from 80 MB to between 65 and 69 MB, in three runs.

**What is left.** Every change folds all 65,000 records again, twice if it drops one, and the old state lives meanwhile. That is the peak. Only the third option removes it.

**Damage.** Skipping bad frames and carrying on is tempting, and wrong: one lost motion can drop half the hosts, and repair would act on that. A damaged roster admits nobody until a peer has filled it in.

**Upgrade.** Each release wrote 150 random histories. All 300 opened with the same members, devices, weights and placement. Four are kept as test data.

## Figures as the manual once gave them

On an AMD EPYC Linux VM, with other jobs running. The sizes of files and heaps, and the gossip, were measured on `dad982eb`.
That run shared its core with other work, and a change took 128, 158 and 628 ms. The table's times are earlier ones, recorded in `2de64639` and `d1b2c01e`.

| Roster | File | Heap | One change |
|---|---|---|---|
| 4,000 founders with 5,000 devices | 0.9 MB | 3.2 MB | 9 ms |
| The same, but all except 220 admitted by vote | 2.8 MB | 4.9 MB | 32 ms |
| Five years: 6,000 admissions, 2,000 departures, 12,000 revoked devices, and half of 220 homes drifting away | 19 MB | 16.3 MB | 400 ms |

```sh
go test ./internal/roster/ledger -run '^$' -bench . -cpu 1 -benchtime 20x
go test ./lab/rostersim -run '^$' -bench . -benchtime 10x -out DIR   # about four minutes
```

`keyroute run --dir DIR` then starts a laptop with the five years' roster. Alone and storing nothing, it has 56 MB resident, and 65 to 69 MB
at its peak while the roster changes. That misses the 60 MB that a laptop is meant to need. It was recorded in `d1b2c01e`, and the first two rows below in `2de64639`.

| Figure | Command |
|---|---|
| An approved invitation gives a first backup of 1 MB in 1.2 s, on loopback | `go test ./e2e -run Committee -v` |
| Six nodes on loopback refuse an expelled member or a revoked device after 3 to 710 ms | `go test ./e2e -run 'Newcomer\|RecoveryWith' -v` |
| At rest a node sends 77 KB of gossip an hour, before packet headers | `go test ./internal/roster/gossip -run QuietAtRest -v` |
