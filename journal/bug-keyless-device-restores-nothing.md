Packages: object. Release: 0.6. Status: current.

# A device without the newest key finished a restore with no bucket

**Found** by a model tester of the operator's tools.

**How it showed.** `rescue restore --anyway` ended well there, and the buckets then answered 404 on all the member's devices.

**Cause.** The list of buckets and their names did not open, and so seemed absent.

**Fix.** Such a device refuses to restore, with or without `--as`.

**Cost.** The member must first run `keyroute device rekey` there.

**Test.** `TestADeviceWithoutTheNewestKeyCallsNothingAbsent`.
