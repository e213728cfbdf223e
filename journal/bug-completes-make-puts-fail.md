# Plain PUTs of a very busy key get 503 while Completes race with them

**Open.** No fix has been built. **Found** by a model tester of the core, with 128 clients and 8 uploads. It came with the fix of [repeated-complete-overwrites](bug-repeated-complete-overwrites.md).

**Cause,** by reading. Each Complete sets a bar. The PUTs that it stops go on as updates, and set further bars. An update loses its attempt whenever the newest plain record is not yet on a majority.

**What to try.** Have a gateway's fresh PUTs of a key wait behind its updates of that key.

**Test.** `TestCompletesMakePutsFail` is the expected failure.
