Packages: index. Release: 0.7. Status: open.

# The first morning

**The problem.** As the lids opened, nodes used two to three times their usual processor time. Nearly half of 10,000 changes of seats were only for the ranking. The storm is **not ended**.

## What the laptops do

`first-night` at a twentieth, with its day cut to four minutes, filled four cores. The morning's profile of 40 laptops is flat: the mesh 19%, garbage collection 14%, the scheduler 8%, signatures 7%, copies 6%, the steps of changes 5%, and commits 5%.
No laptop used over 17% of a core. So on one machine the storm is the sum of many small loads. Nearly all of its changes are of empty partitions, which a large cooperative does not have.

## What was tried

| Change | Gain alone | Verdict |
|---|---|---|
| A wide epoch follows the ranking only once its bench is up, or if that adds half as many seats again | From 04:00 to noon, 4.4 changes for each partition against 8.4, and a tenth fewer packets. No request was refused. | Kept |
| The scheduler judges a queued empty partition once | It was 2.4% of the profile. Not measured again. | Kept |
| Changes that can wait, and those of empty partitions, yield while timers are 15 ms late or answers take 400 ms | None | Taken out. It is in `0a89b092`. |
| In a hand-over, voters hold empty partitions back for those with records | No empty one moves first. Its time was not measured. | Kept |
| A home's wakeful laptops draw lots | Two in a home of seven sit in 492 and 518 partitions, against 151 and 859. | Kept |

The first row is `go test ./lab/indexsim -run TownFirstMorning -town 1 -partitions 16 -speed 90 -v`, with 600 laptops. Since then the wait also holds at dawn. Its price is that an epoch has 13 to 17 seats until late in the morning.

The third is from one run each of 32 real laptops, with the first, second and fourth rows too. Both had 70% on time, and 1.9 cores of laptops' work. Neither was valid.
Most misses came from the evening: twenty lids closed in as many seconds, and partitions stopped until morning. In the three 20 s after most had opened, 90, 99 and 99% were on time before, and 85, 93 and 99% after.
The wrong guess was that a crowded machine shows as late timers. A laptop that uses a tenth of a core is probably woken promptly even there, though that was not measured.

No run had the true size, so nothing here shows the aim of 99%.
