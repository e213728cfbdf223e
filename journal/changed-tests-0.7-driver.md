Packages: index. Release: 0.7. Status: current.

# Tests that changed with the driver of a change of seats

For a second party to check.

| Test | Change |
|---|---|
| `TestGuards` | Four edits follow their rules to the new code: "the proposer merges a quorum", "an unsure seat that proposes drops its own records", "a refused choice is not proposed again" and "a seat's claim to be busy expires". Each names the test that it did before. |
| `TestScaleHotBucket` | Its streams end by a context, and its machines are set up in a function of their own. The workload is the same. |
| `TestAHomesWakefulLaptopsShareItsPartitions` | It counted the bench. Among 30 homes, even epochs made that longer than the ranked homes are many, so it took in a second laptop of the home. It now counts the one laptop that stands for each home, with the same limits. |
