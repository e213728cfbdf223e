Packages: object. Release: 0.6. Status: current.

# Lifecycle rules that were set again did nothing until the next day

**Found by** a model tester of the clients, on real processes.

**How it showed.** Rules deleted five objects, and an undo took back both. When the same rules were set again, the five overdue objects stayed.

**Cause.** A device makes one pass a day for the same rules, and knew them by their text.

**Fix.** It also goes by the time at which the seats took them.

**Test.** `TestRulesThatAreSetAgainActOnWhatAnUndoHasBroughtBack`.

**Cost.** Each setting of rules starts a pass, even with the same text.
