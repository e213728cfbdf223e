Packages: index. Release: 0.7. Status: open.

# One bucket with 300 writes a second

**The aim** is 99.7% on time at 2,700 requests a second, with 300 writes and bursts of 1,000. It is **missed**: 90%.

All runs are `workloads/hot-index.json` cut to 40 s, with 30,000 records and two lids, on 32 cores with `--full-store --records 500 --disks --no-audit`. That is 11 seats and 60 gateways, before epochs were even.
A burst adds 700 writes a second for 5 s. All were valid, and no reply was wrong.

| Each adds to the last | 300 writes, a burst | The same without LIST | 100 writes | What was then in the way |
|---|---|---|---|---|
| Before | 7, 26, 33% | | | Signatures were 34% of a seat's processor time, and tickets 21%. |
| [A drain](change-under-writes.md); no ticket in a put; reads leave every 300 ms | 42, 42, 42% | | | Listings: they filled the lines, and none was on time. |
| Windows and rows in the index, and without the 300 ms | 76.2% | 95.0% | 99.77% | Listings |
| The 300 ms again; listings give way | **90.0%** | 95.0% | **99.92%** | The seats' disks: a put takes 380 ms there. |

The last two rows are one run each.

- **No ticket in a put.** Two seats have checked it, and any host copies a record on their word. So a seat checks three signatures where it checked nine, or sixteen among 24 seats. Tickets fell from 21% of its time to 7%, which is the endorsers' share.
  A seat still checks the sender and the record's age. Lockable and guarded names keep the ticket.
- **Reads every 300 ms.** Alone, in the column without LIST, it halved the seats' calls for reads, and took the busiest processor from 66% to 62%. The median HEAD went from 168 ms to 257. It gained no request there, as writes were the misses.
  It is kept for 300 gateways, which share far fewer rounds. No run had so many.
- **Listings give way.** A guest looked twice for each LIST, to ask for a snapshot that was being made. Slow looks now rest, and a listing waits for the next snapshot and does not scan. Seats keep entries after a snapshot has taken them in.
  Entries fell from 12% of a seat's time to 5%, and the live bytes from 859 MB to 531. LISTs on time rose from 4% to 24%, and HEADs from 86% to 99%. These parts were not measured apart.

**The wrong guess** was again the simulator's. It has all PUTs and 87% of LISTs on time, with or without the last row. Its commits take the same time whatever they hold.

## Should a bucket be split?

For the aim, yes. Nothing else that is known gives a bucket more than one disk. It is not built. These are estimates for eight parts.

| Reason against | Answer |
|---|---|
| Each LIST asks every part | A seat gets as many calls, but with an eighth of the changes, and those are the cost. The gateway makes eight times the calls. |
| It hardly helps the busiest laptop's memory | True, and not the point. Every seat stores every write, and the disk ends at 300 to 400 a second. A burst of 1,000 would be 125 for each part. |
| A listing stops if any part does | That stands: 7% against 0.9%, when a quarter go at once. So only hot buckets should split. |
| Policies, deletion and collection must reach every part | That stands, and is the work. Each is a new way to a wrong answer. |

A split does not mend listings. Names are sealed, so a gateway must open every change since the snapshot: about 700 bytes each with its proofs. With 600 changes and 80 LISTs a second that is 34 MB/s, however many seats send it.
For bursts alone, a log in front of the index's tree would cost less than a split.

## Figures as the manual once gave them

### A hot bucket

`keyroute-lab run workloads/hot-index.json --full-store --records 500 --disks --no-audit`, [cut to 40 s and two lids](hot-bucket-writes.md), once each on 32 cores of an AMD EPYC. The bucket had 11 seats and 60 gateways.

| Each second, beside 2,320 HEADs | On time | PUT, p99.9 |
|---|---|---|
| 80 LISTs and 100 writes | 99.92% | 2.0 s |
| 300 writes, and 1,000 for 5 s | 95.0% | 7.3 s |
| The same with 80 LISTs | 90.0% | 8.7 s |

The last **misses** the aim of 99.7%. In the [simulator](change-under-writes.md), a change of 19 seats delays a write by 1.4 s, which misses the aim of 1 s.
