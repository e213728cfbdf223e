# A batch that deletes many versions of one key hangs while laptops sleep

**Open.** No fix has been tried. A model tester of the fixes found it, on 0.5 too.

**How it shows.** A batch of 60 versions, each with its ETag, had no answer after 100 s. With 60 keys it gets 503 after 10 s.

**Cause,** by reading. The steps wait for the key's turn and fail one after another, and each failure counts as progress.

**Test.** `TestBatchOfOneKeyHangs` is the expected failure.
