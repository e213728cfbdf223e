Packages: object. Release: 0.6. Status: current.

# A PUT that was under way as versioning began replaced the `null` version

**Found** by a model tester of the record of requests. One device's PUT lost packets for two seconds. Another enabled versioning, and read the old object as `null`.
The PUT then got 200 with no version id, and `null` had its contents. A model tester of the core showed the same for the end of a suspension.

**Cause.** A plain write went by the policy of its reservation, however late its record arrived. A failed one could do the same from a single seat.

**Fix.** The change of versioning [ends the epoch](bug-version-lost-as-versioning-begins.md), which settles every record that was on its way. A plain write whose ticket has so lapsed gets no new one
under another policy. It is made as a version instead, and no longer gets 503.

**Cost.** As for that fix.

**Tests.** `TestAWriteThatIsUnderWayAsVersioningBeginsReplacesNoVersion`, `TestAWriteThatIsUnderWayAsASuspensionEndsReplacesNoVersion` and `TestAFailedWriteDoesNotReplaceTheNullVersionLater`.
