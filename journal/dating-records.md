Packages: index. Release: 0.3. Status: current.

# Why records still carry the member's signature

[A later fix](bug-revoked-with-a-seat.md) has hosts ask the seats about such records.

**Problem.** A revoked device keeps the key that signs records. It cannot get a version reserved, so it writes nothing by itself, and one host without a seat
cannot offer its records. But catch-up, write-back and seat changes take a seat's word for any record whose signature holds. So with one lying seat of the
bucket's partition, a thief can overwrite or delete. It cannot read later writes.

The aim was to have devices sign records. That alone closes nothing. The thief has the device's key, the device's old records must stay valid, and nothing
dates a signature: a forged version one above the stored one looks as old as it does.

| Option | Verdict |
|---|---|
| Doubt a revoked device's record until a second seat shows it | An acknowledged write can be on just one seat of a quorum, so a seat change would refuse or lose it. A write that was cut off by the revocation would make an honest seat look like a liar. |
| Order records by era first | A device that has not yet heard of the era gets an acknowledgement and then loses. Guests have other eras. |
| Store two homes' promises in the record, with a signature by a key that is used once | Sound for new records. Priced below. |
| The same, checked only once the writer has revoked a device | Validity then changes with time. A keeper plants an unstamped record on each honest seat and revokes a device, and no copy of the partition succeeds again. |
| **Leave it, and say so** | Chosen. |

The key that is used once is needed because digests cover versions and not bodies. Without it the thief signs other contents under its device's old promises.

Commit 2af5adb prices the stamp with `go test ./internal/index/record -bench Stamp`. It was not wired into the index.

| Record | Bytes | To check |
|---|---|---|
| As it is | 414 | 70 to 76 µs |
| Stamped | 752 | 282 to 314 µs |

Every copy of a partition would pay that, on old laptops, during the evening's seat changes. And the stamp leaves most of the hole open for years: records of the
released formats have none and must stay valid, so a thief would forge those. It could still replace every object stored before the upgrade, and add new names.
Checking a record would also come to depend on the roster, so a host that is behind would refuse good records.

What would change the verdict: voters that demand a next epoch with exactly their own merged digest. Only full seats would then check stamps, on the few records
that they lack, and they could refuse the old formats. That changes the core of the seat change, and was not tried.

## A bucket that is shared with everyone

An expelled member keeps its code, and so its keys. A new key is of no use unless those who remain get it without the code.

| Option | Verdict |
|---|---|
| A new code at each removal | Five years have 2,000 departures, and each would send 4,000 people a new code. |
| Wrap the key to every member | The policy grows by about 80 bytes for each, and newcomers must wait for the owner's device. |
| **Keep the key** | Chosen. Seats and holders refuse a former member, so they need a host's help. Its keeper is a member, whom the owner has let in anyway. |
