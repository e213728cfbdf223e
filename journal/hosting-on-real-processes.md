Packages: e2e. Release: 0.2. Status: current.

# What real processes showed of S3, the roster and status

## The S3 cases

Signed chunks had met only the decoder, and the other payload and multipart cases only the handler over hosts in memory. The cases that need nothing but HTTP
are now package `s3test`, which the handler's tests and `TestS3FromOutside` both run. The second takes 8 to 10 s on a demo of three homes, and empties the gateway between cases.

Of the 21 cases, one failed on real processes: a small PUT to an absent bucket got `100 Continue` before its 404. The gateway had remembered a generation from an earlier
read of that bucket, which lets a small write start before its own read. It now remembers none for a bucket that has never existed. Within one request that was a race, which would explain
the [one failure under Wine](hosting-real-systems.md#windows-under-wine).

## The order of statements

Nodes that meet swap everything, so in one cooperative no test can choose the order. `TestNewsInAnyOrderGivesOneRoster` starts three copies of one laptop that never meet, and
has copies of three other nodes visit each in a different order. Two of them bring camps that have expelled each other. It found nothing, and takes 3 s.

## Third copies that were not on their way

After a lost home had been repaired, `keyroute status` said that third copies were on their way. It was wrong. The count included the first holder's
checks on the third holder, which are tried for ten minutes if that one is silent, though a stand-in or repair has long made the copy. With a holder asleep
it said 13 where 6 were missing (`TestUploadCarriesOnWhenAHolderSleeps`). Only copies that are known to be missing count now.

## The first estimate of repair

| Rate of a host | First estimate | Really left, at most | Second estimate | Really left, at most |
|---|---|---|---|---|
| A 30 s average, idle time included | 314 s | 79 s | 112 s | 68 s |
| The same since its first block | 5 minutes | 48 s | 57 s | 39 s |

I expected the idle time to be the whole cause. But the slowest host sets the estimate, and in the first seconds some host has had very little, while the sum of the rates was
right at once (13 MB/s, later 13 to 15). So a host now gives no rate for its first 8 s. [Figures](index-earlier-figures.md#the-estimate-of-repair-in-keyroute-status) has the result.
