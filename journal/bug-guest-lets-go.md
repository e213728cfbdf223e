Packages: index. Release: 0.6. Status: current.

# A guest's `let-go` freed blocks of another member's bucket

**Found by** the model of successors, and listed as a limit. A model reviewer pointed out that refusing closes it. It was shown on a virtual clock, and not on real processes.

**How it showed.** A guest's write had reached only seats that were then lost. The guest restored and let go, and its blocks were erased. Had the laptops returned, the owner's object would have been listed, and unreadable.

**Cause.** A block names its writer, and not its bucket. Once the writer had let go, a holder freed every block that no filed record named.

**Fix.** A holder now needs a record. Some laptop must still have one of the stuck index that names the upload, and must have filed it. The successor then calls the upload garbage only if that record's owner has let go.
Laptops without a seat keep such records for as long as the partition is stuck. The question is one that 0.5 answers, so no level is needed.

**Tests.** `TestAGuestWhoLetsGoFreesNothingThatOnlyLostLaptopsName`, which was the expected failure, and `TestLettingGoFreesWhatOnlyRestartedStandbysName`. Three tests had demanded that unnamed blocks go, and now demand that they stay.

**Cost.** Failed uploads from the last days before the loss, and objects whose records are all lost, take disk for as long as their partition is stuck.
