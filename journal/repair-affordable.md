Packages: repair. Release: 0.5. Status: replaced by [repair by risk](repair-by-risk.md).

# Repair that a household can afford

**Its decision has been replaced** by [repair by risk](repair-by-risk.md).

## Problem

The aims were under 100 GB a month from each home, under 1% a year of losing any data, and a lost home of 5 TB copied in 12 hours.

## Waits

`keyroute-lab repair`: 800 laptops, 100 TB, 200 simulated years. 22% of laptops and 2% of homes are lost a year. Absences are [as before](repair-verdicts.md), and are guesses.
Losses need 20 GB a month, whatever the wait. The model leaves out spare copies that are already in place, and a last copy that is on holiday.

| Hours for a laptop | For a whole home | If a second holder is silent too | Needless GB a month | Some volume loses three copies, in a year |
|---|---|---|---|---|
| 24 | 24 | 24 | 773 | 0.7% |
| 36 | 36 | 36 | 369 | 1.5% |
| **48** | **48** | **48** | **284** | **2.6%** |
| 72 | 72 | 72 | 92 | 5.5% |
| 288 | 288 | 288 | 3 | 58% |
| 48 | 48 | 12 | 341 | 1.2% |
| 72 | 72 | 12 | 189 | 1.7% |
| 72 | 72 | 36 | 104 | 4.1% |
| 288 | 288 | 12 | 171 | 5.1% |
| 288 | 288 | 36 | 49 | 16% |
| 48 | 288 | 48 | 50 | 7.7% |
| 36 | 288 | 36 | 100 | 6.6% |

**No wait meets both aims.** I had expected "patient with one holder, quick with two" to do it. But the risk goes with the product of the two waits, and the second cannot be shorter than a sleep.
Waiting longer for a whole home, which is nearly always a holiday, meets the first aim at three times the risk. It would also leave a burnt house uncopied for 12 days.

## Decision

The wait stays at 48 hours, and **the aim of 100 GB is missed**: a home of the full target sends about 300 GB a month for repair, and 90 for [parity](parity-by-hosts.md).

The risk is lowered in another way. Spare copies already become required ones, and now a block that has lost every copy is rebuilt from parity.
In the model, 71% of volumes would lose something with their three holders if there were only spare copies, and 0.2% or fewer with parity. That makes 1.8% a year into under 0.01%.
The model has every round on time. If a tenth of volumes lacked parity at any moment, it would be 0.26%. A cooperative of under 20 homes has no parity, and far fewer sets of three laptops to lose.

With that margin, the row "48, 288, 48" would cut repair to 70 GB. I did not take it. It would make parity, which any full disk drops, carry a promise.

## A lost home

The largest home has 4.1 to 4.7 TB over ten seeds. Repair gets half of each uplink of 8 to 32 Mbit/s, and relays are not counted. At night only the steady third work, for eight hours.

| The night begins, after the verdict | Hours to three copies: median (range) |
|---|---|
| 16 hours | 9.0 (7.1-10.5) |
| 4 hours | 14.8 (14.0-18.1) |
| At once | 14.7 (12.7-16.9) |

So the aim is met by a verdict in the morning, and missed by one in the evening. All lines together could send it in 3.3 hours. The rest is the volumes whose two survivors have slow or shared lines.
