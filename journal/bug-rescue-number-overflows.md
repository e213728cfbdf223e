Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Hosts took a rescue whose number no version has room for

**Fixed.** A lead from a model's reading of the code, confirmed in simulation.

**How it showed.** Hosts took a signed plan with the number 256. By reading, later versions then no longer carry the rescue's number, so a returning write could replace one of them. A partition gets that far only after
32 rescues on top of forged notes, or over a hundred without.

**Cause.** Hosts bounded how far one rescue moves the number on, but not the number.

**Fix.** They refuse a plan above 255.

**Test.** `TestAPlanIsRefusedIfItsNumberIsTooHigh` failed with `rescue 256 taken`. It also writes and reads after rescue 255.

**Cost.** A partition that has used up its numbers stays stuck until its seats return, and `keyroute rescue` does not say why.
