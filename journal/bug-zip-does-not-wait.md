Packages: files. Release: 0.6. Status: current.

# A folder's zip broke off after 10 s of silence

**Found** by a model tester of the page's files. A single download rode out the same 15 s without laptops.

**Cause.** Each file of a zip was a new request, which gave up as soon as one that has sent nothing. Overload could refuse it too.

**Fix.** A zip is one request. Once it has begun, overload does not refuse it, and it repeats a listing, a look-up or the rest of a read until it has made no progress for 45 s.

**Cost.** A zip with a file that stays out of reach takes that long to break off. It keeps one place in the queue throughout.

**Test.** `TestAZipThatHasBegunWaitsOutAnOutage`.
