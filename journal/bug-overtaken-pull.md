Packages: block, gateway. Release: 0.4. Status: current.

# A restore from busy, narrow lines could be told that its holders slept

**Fixed.** **Found by** a model reviewer of changed tests, who noticed that the test of ten restores let a tenth of its tries fail. With hosts at 1 Mbit/s, 3 of about 190 runs had one such try.

**Cause.** A holder states its queue when it takes a pull, but smaller replies that come later overtake it. At 1 Mbit/s they can do so for 20 s after it arrived, and then fill the line for longer.
The reader allowed three times the stated wait. After that it gave up in 12 s, saying that every holder was asleep, or the request ended after 45 s without progress. Other reads that needed the same holder did too.

**Fix.** A read waits, and shows progress, for as long as one of its sources has one of this gateway's pulls in a queue of over 3 s. It still races the pull elsewhere. The call ends if the holder goes silent, or sends nothing for five minutes.

With 25 members of four requests each, 19 tries failed in 10 runs before, and none in 20 after.

**Cost.** A holder that states a long queue and then hangs can hold a read for five minutes, if no other holder will serve it.

**Tests.** `TestAPullThatOthersOvertakeForLongIsNotTakenForASleepingHolder`. `TestTenBackupsAndRestoresWithHostsOnNarrowLinesLoseNoFile` now tries again only after a `SlowDown`.
