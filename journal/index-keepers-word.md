Packages: index. Release: 0.5. Status: replaced by [waiting for the absent seat](index-no-leaps.md).

# The keeper's word, in place of wills

## The problem

A rebooted laptop may be an old image of itself, so it does not count as a live seat. With three seats, a reboot while one laptop is away stops every bucket.
Version 0.4 narrowed that with *wills*: a clean stop left a last commit that named one fellow as executor, and let one later run count beside that fellow.
It took two calls, a stored table of absences and about 320 lines to guess which fellow would be there. Five bugs were fixed in that guess, and three rows stayed open.
A power cut left no will at all. The way out was then a rescue, which could lose writes although two good disks were there.

## The options

| Option | Result |
|---|---|
| Keep wills | Power cuts and wrong guesses still need a way out. |
| A word beside wills | Loses a write with one old disk (modelled). The image holds a will that nobody has spent, as the word made it needless. |
| The word stored on the disk | The next image carries it. Spin finds the lost write (`word.pml`, `-DNO_MEMORY_ONLY`). |
| Trust every rebooted disk | One image gives an old answer. Each keeper may choose that, by `never_restored`. |
| **A word in memory, and no wills** | Holds in `word.pml`. It adds no call: the run simply reports a longer lineage. |

## What building it showed

**The planned question was wrong.** It was "has the disk been put back since it last ran?". A laptop that is restored, runs while its fellow is away, and reboots gets a true "no".
It would then be the heir of a run whose writes it has lost. Spin finds this with `-DNO_WHOLE_QUESTION`, and `TestTheKeeperIsAskedAboutEveryRunSinceTheSeats` shows it in the code.
So the file notes when each run began, and the question names the start of the oldest run that a seat still names. Runs of 0.4 have no date, and the question is then "ever".

**A keeper cannot know of rot.** A file that is mended at a start may have lost its last commit unnoticed. So the word covers no run from before such a mending.

**An image shows no sign until another laptop speaks.** If an epoch then names a run that the disk does not remember, the word is withdrawn.

## How often

`TestStopsOfThreeHomes` runs three real hosts through years of guessed habits. Each laptop reboots 52 times a year, four of those by a power cut, and goes on three trips of a week. A traveller loses its seat after 54 hours.
The same 40 years were run on both sets of rules.

| Rules | Stops a year with two laptops up | The model had said | Stops a year with two away |
|---|---|---|---|
| Wills | 0.3 (13 in all) | 1.4 | 0.8 |
| The word | 4.8 (191 in all) | 7 | 0.9 |

The word ended each of the 191, and no write was lost. The simulation leaves out lost laptops, and laptops that are off when a trip begins. The model has both, which is most of the difference.

One row simply ended. `executor-away` came from a will that replaced the note in memory, and its test now passes as it was.

## A search that could not fail

In a whole run of the slow searches, `-DNO_MEMORY_ONLY` found no lost write. The model has one epoch, and only the run that it names takes a write. So an image that carried a word had the write too.
The loss needs a word from before the epoch, and the model now begins with one on the disk. Spin then finds the loss, and the search of the real rule is unchanged.

## Since

Release 0.7 [waits](index-no-leaps.md) in place of the word, and has `images.pml` in place of its model.
