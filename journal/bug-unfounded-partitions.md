Packages: index. Release: 0.6. Status: open.

# A founder that is lost at once leaves partitions stuck

**Open.** [A story of the witness](changed-tests-0.5.md#the-story-resume) found it.

**How it shows.** One of three founding laptops is lost in the first minutes. Partitions that have had no epoch stay stuck, and buckets in them cannot be made without a successor.

**Cause.** A first epoch needs all three founders, or four of five. To a founder with an emptied disk, a partition that was founded without the second founder would look like one that never was.

**What was weighed.** Two founders could go on once the third is revoked. But two emptied disks would then begin a lost partition anew, and call its objects absent, where today they refuse. To found faster only narrows the window.
The keepers' word could cover it, if they were also asked whether the disk has ever been emptied. That is not built.

**Test.** `TestTwoFoundersOfThreeGoOnIfTheThirdIsLostAtOnce` is the expected failure.
