Packages: status. Release: 0.4. Status: current.

# `doctor` told the keeper of a removed laptop to offer more disk

**Fixed.** **Found by** a model tester of the operator's tools.

**How it showed.** On a revoked or expelled laptop, `doctor` said that it held "more than the 0 B that it offers", and advised a command that refuses there. Nothing said to leave it running.

**Cause.** The offer comes from the roster, which has none for such a laptop.

**Fix.** `doctor` and `status` say there to leave it running until a member's `status` says "Nothing to repair". It cost nothing.

**Test.** A case of `disk` in `internal/status/status_test.go`. The tester's script passes.
