Packages: console. Release: 0.6. Status: current.

# A mistyped phrase left a device stuck

**Found by** a model tester of the page.

**How it showed.** One wrong word passed the checksum. The device waited for votes, and refused the right phrase.

**Cause.** Any unknown device passed for an applicant, and no directory with a node could be set up again.

**Fix.** A recovered device that has never been given a roster can be set up again. Its files are moved aside. `status` and the page point to the phrase, and the page offers to go back before it starts the node. To refuse an unknown phrase outright was rejected: one stale or lying peer could then block a recovery.

**Test.** `TestAPhraseThatNoCooperativeHasRecognisedCanBeCorrected`.

**Cost.** None.
