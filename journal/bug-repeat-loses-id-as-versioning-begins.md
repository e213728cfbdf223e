Packages: object. Release: 0.6. Status: current.

# A repeat lost its version ID if versioning had begun during the first attempt

**Fixed. Found** by a model tester of the core. A gateway was paused during a Complete, versioning was switched on, and the client repeated it elsewhere. The woken gateway answered with no version ID, and so did every later repeat, although the version was there. That befell 33 of 124 uploads.

**Cause.** A write that finds itself already made takes no reservation, and so hears of no new policy. It went by the one at hand, and did not look for a version.

**Fix.** Every such write reads its key, and goes by the policy that comes with that record.

**Cost.** In a bucket with no versions, a repeat takes one more read, and gets 503 if that fails.

**Test.** `TestASlowCompleteGetsTheVersionIDOfARepeatThatFollowedTheStartOfVersioning` fails without the fix.
