Packages: api, console. Release: 0.4. Status: current.

# Two laptops retired at once, and new objects got two copies

**Found by** a model tester of the commands, on real processes.

**How it showed.** Among four homes, two keepers ran `keyroute retire` at the same moment. Neither was refused and neither ended, and only two homes took blocks from then on.

**Cause.** The command looked for three other homes once, before it retired the laptop.

**Fix.** It looks at every poll, and calls the retirement off if they are no longer there. Both may be called off; one keeper then runs it again.

**Test.** `TestARetirementThatCannotEndIsCalledOff` in `internal/membership`.

**Cost.** Calling it off uses one of the laptop's 64 changes of terms.

Retirements that no command follows are [called off by the node](bug-two-retire.md).
