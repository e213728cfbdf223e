Packages: status. Release: 0.4. Status: current.

# A laptop stayed over a lowered offer, and `doctor` called that good

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** Among three homes, a laptop that held 60 MB was told `host --disk 20MB`. It handed nothing on and took nothing new, and neither `host` nor `doctor` said so.

**Cause.** Neither compared the offer with what the laptop held.

**Fix.** `host` says that the laptop holds more, if its node runs. `doctor` reports trouble for as long as it does.

**Test.** The doctor's case is among those for the disk in `internal/status/status_test.go`. The line that `host` prints has no Go test.

**Cost.** None.

**Not covered.** Among three homes the laptop stays over its offer. The only way down would be to delete third copies.
