Packages: roster. Release: 0.4. Status: current.

# A lapsed member's revocation reported success, and reached nobody

**Found by** a model tester of the members' commands.

**How it showed.** A member whose admission lacked a vote revoked a stolen device, and was told that it was revoked. She shut her laptop, the vote returned, and the stolen device read and deleted her object.

**Cause.** Nothing is pulled from a device that is shut out, and the command took a laptop's answer "you are shut out" for "I have heard".

**Fix.** A device that is shut out hands in its member's revocations and present era with a call of its own, `roster.disown`, both when the command waits and in the background. A laptop takes only those, only for that member's own devices, and only if they change no decision. It replies whether the devices are now revoked, and only that counts as heard.

**Tests.** `TestARevocationByAMemberWhoIsOutOutlastsTheirReturn` and `TestARevocationThatNoLaptopTakesIsNotConfirmed` fail without it. `TestAMemberWhoIsOutHandsInNothingElse` and `TestADeviceThatIsOutUndoesNoDecision` guard the new call.

**Cost.** One more call. A revocation that would void a deciding ballot, or that names a device of which no laptop has heard, waits for the member's return, and the command warns that no laptop has confirmed it.
