Packages: api, console. Release: 0.4. Status: current.

# `device add` told a member who only had to wait to revoke devices

**Fixed.** **Found by** a model tester of the fixes, from reading.

**Cause.** The command gave one advice for both of the roster's refusals. Revoked devices count towards a ration, so that step, which is for ever, would not have helped.

**Fix.** It gives the roster's own reason.

**Test.** `TestALaptopThatHasNoRoomIsRefusedWithTheRostersReason`, with the other refusal. No test runs the command for a rationed member.

**Cost.** None known.
