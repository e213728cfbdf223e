Packages: object. Release: 0.4. Status: current.

# The code of a bucket shared with everyone outlived a membership

**Fixed from level 4.** A model reviewer of the roster found it, and the manual admitted it. A present member who helps is [a limit](../docs/security.md#what-no-quorum-can-prevent).

**How it showed.** Among hosts that serve anybody, a guest's revoked device opened a later write. Two more faults of the kind were found by reading, and then shown by tests:

- An expelled guest who had a grant by name kept getting every new key, until the owner ended the grant.
- A new key takes two policies. Under the first, guests took the bucket for renewed and sealed under the old key. That lasted for as long as the owner's device was cut off between the two.

**Cause.** The code alone opened the keys, and only a guest's new era called for a new key.

**Fix.** A policy says who was shut out when its keys were handed out, and whether the key that still seals is spent. A code opens the keys only together with a key that members alone get. [The manual](../docs/contributors/objects.md#who-is-shut-out) has the rules.

| Considered | Why not |
|---|---|
| Call it a limit: any accomplice who is a member can read | That proof [did not hold](trust-and-edges-checked.md#the-proofs) for a stolen laptop. |
| A code is a request, which the owner turns into a grant by name | Newcomers wait for the owner, a bucket takes 1,000 guests, and each of them changes the policy for all. |
| Wrap the second key to every member | At 116 bytes each, 5,000 members make a policy of 580 kB, which every guest fetches. Newcomers still wait for the owner. |
| Keep the code alone until the first removal | A former member who is given the code later could read. |
| Laptops share the second key, two of which must agree | Guests could then renew it without the owner. But it needs a threshold function, and new shares whenever laptops are replaced. It was not built. |
| End an expelled guest's grant | A readmission must return everything, and an expulsion can lapse. |
| Count the removals, and list none | A readmission lowers the count. And a holder who is behind could not tell whom to refuse. |

**Cost**, by counting. A policy for everyone grows by up to 7.4 kB for the holders, and by 36 bytes for each member who has ever gone or revoked a device. A guest who is no holder makes one call and one write to their catalog for each gate.
Guests' writes [wait for the owner](../docs/known-issues.md#other-outages-and-delays) after any removal, and any member can cause that by changing their keys.

**Tests.** `TestARevokedDeviceReadsNothingLaterInABucketSharedWithAll`, all of `internal/object/holders_test.go`, and on real processes `TestANewcomerUsesABucketSharedWithAllAndARemovalRenewsItsKey`.
