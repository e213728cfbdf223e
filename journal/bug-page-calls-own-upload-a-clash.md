# After an outage, the page takes its own upload for another file

**Open. Found** by a model tester of the page. All laptops slept for 20 s while 60 files were stored, and the page said that one was already in the folder.

**Cause.** The first try got 503 but took effect. The page's next try has no mark by which the node could tell that write from a rival's. It then asks, which loses nothing. No fix has been tried.

**Test.** `TestAnUploadWhoseAnswerWasLostIsNoClash` is the expected failure.
