Packages: status. Release: 0.5. Status: current.

# Telling members what needs them, and what space they have

A model tester killed the laptop in their own home. Nothing told them, and `doctor` exited with 0. The same study found that a cooperative of 4,000 promises each member 149 GB, of disks that hold about 15 GB each.

## Who looks

| Option | Cost, worked out and not measured | Verdict |
|---|---|---|
| Each device makes a whole status report every 15 minutes | 5,000 × 800 calls each time: 4,400 a second, twice the evening's requests | No |
| Laptops push word to the keeper | Little, but the keeper's device is mostly off, so it needs a mailbox, and a rule for whose word counts | No |
| Each device asks about its own member only | No call for a member without laptops. One for each own laptop, and ten more while one is silent. | Built |

The full report and the cheap look end in one function, `gatherNeeds`, so they cannot judge differently. Trouble of the whole cooperative that only a full survey finds stays in `status`, `doctor` and the metrics.

"Missing" is half of `repair_wait`. That is longer than any night, and leaves a day before copying begins. The silence is the median of five other laptops' and the device's own, as a device that was just switched on knows nothing.
Those times are in memory. If most laptops restart every day, the keeper hears only with the verdict, a day later.

A laptop reports its own broken promise to stay awake. Its keeper's device sleeps at the same hours, and would never see it.

The first design of the memory forgot a need after a day without it. A failing disk in a laptop that is shut for a weekend would then be news every Monday. So a look also says which kinds it could not judge.

## Measuring a bucket

| Option | Why not, or why |
|---|---|
| List it, as the page did | Five million keys take minutes, and a listing has no kept objects or parts |
| Counters on the seats | Sizes are sealed, and a new field in every record would tell laptops more |
| Ask the laptops for the member's bytes | It takes a call to each, and they cannot tell buckets apart. `status` still does it, as a check. |
| Read the first 3,000 names of the history | Built. One source has all four kinds, at a cost that does not grow. |

In a demo of four laptops on two cores, `usage` took 0.5 s for a bucket of 40,000 empty objects, and said 39,460. With `--all` it took 4.6 s. Each ran once, and no larger bucket was tried.

With 3,000 names the count's deviation is 1.8%. The bytes' is worse where sizes are very uneven, so `--all` exists. The sample always starts at the first hash: a random start would make a figure near 80% come and go.

A daily sample of that size by every member would send about 1 GB a month from each laptop (three buckets each, 600 bytes a record). So the daily look takes 200 names, and goes on only above a quarter of the quota.

## The forecast

Each laptop notes what it holds once a day, and reports its pace. Moves between laptops cancel in the sum. A member's device keeping the history was the other option, but a newcomer would then have no forecast, and each point would rest on other sleepers.
Repair after a loss passes for growth, so for four weeks the forecast errs early. It has been tested only with made-up histories.

## The quota vote

Other motions take effect with three votes. Three members could then stop every upload with a quota of 1 MB. Waiting for the laptops' settlement would still leave that to six seniors.
So the motion is in force only with the keepers of most homes, and a serial number orders changes. Limits on third copies go by the highest quota that has been, so a lower one costs no stored object a copy.

## Metrics

The cooperative's metrics have their own path. On `/metrics` a collector on each laptop would have made 800 × 800 calls a minute.
