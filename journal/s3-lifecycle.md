Packages: object. Release: 0.5. Status: current.

# Lifecycle rules with no server and no trusted clock

## The problem

A rule deletes data with nobody watching. Hosts can read neither names nor dates, so a member's device must do it. That device may have any date, may sleep in the
middle of its work, and races with the member's other devices. An object's date is only its writer's word.

## When something is due

| Option | Verdict |
|---|---|
| The object's date against the device's clock | Either clock, wrong by a year, empties a bucket. |
| Generations, as idle uploads use | Never early, but they count time awake and begin at no midnight. No date could be announced. Kept only for records of 0.4, which have nothing better. |
| Times that seats sign | Chosen. Each record has one, for undo, and a reservation gives the present one. |

A version is as young as the later of its two dates, and now is the earlier of the device's and the seats' times. So hosts alone cannot bring a rule forward either.
The seats' time of the first write is carried over changes of tags and locks. Otherwise a program that extends its locks daily would put its rules off for ever.

## Races

A listing only names candidates. Expiry is a conditional delete whose condition is the rule itself, applied to the record that it replaces. A condition on the ETag
would not do: a backup that writes the same bytes again has renewed its object. Old versions are erased only while the key's newest version is the one that was listed.
Without that, a member who deletes a bad version to uncover a good one could lose both.

The rules are read again before each delete, which adds one round to its three.
Reading them once a page was rejected: a mistaken rule would go on for a thousand objects after its removal.

What is left: an old version's tags, and the number of versions above it, are read just before it is erased and not in the same step. Such an erasure is kept for undo like any other.

Each guard was taken out in turn, over the real index on three simulated homes:

| Taken out | Test that fails |
|---|---|
| The condition on expiry | `TestAnOverwriteAtAnyPointOfAPassSurvives` |
| The check of the newest version | `TestAVersionThatIsUncoveredDuringAPassIsNotErased` |
| The seats' present time, or their time of a write | `TestNoOneWrongClockEndsAnythingEarly` |
| That a marker must be alone | `TestAMarkerGoesOnlyWhenItIsAloneAndARuleSaysSo` |

## Whose rules count

At first every device carried out whatever rules a bucket had. So a thief's outlived the removal of their key, and one with `Days` could delete too slowly for `status` to report.

| Option | Verdict |
|---|---|
| `key remove` and `device revoke` delete the rules | They must work while laptops sleep, and a key can be removed by editing a file. |
| Every device acts, unless it knows the author to be gone | Keys belong to one device. The others would go on until that had told them. |
| Only the device that set the rules acts, while it has their key | Chosen. It needs no message, and the seats refuse a revoked device anyway. |

The price is that nothing expires while that device is off, and that replacing a key stops its rules. Both only keep data for longer.
An undo or a restore writes rules under no key, so those rest too. Otherwise going back to just before a thief's fast rule would make their slow one the owner's.

## Where the rules lie

GET, HEAD and PUT must announce the expiry, at once on every device, with no added round trip.

| Option | Verdict |
|---|---|
| Read the setting beside each request | Doubles the index's reads for everybody. |
| Cache it for a while | Another device announces the old rules. |
| Put the rules in the policy | Always fresh, but a policy has no past. After an undo, a thief's rule would delete everything again. |
| A sealed setting, and its keyed hash in the policy | Chosen. Undo takes the rule back with its deletes. |

The price is one read of the policy beside an owner's first read of a bucket, and two more rounds in the first read after the rules change. The hash can lag, as after an undo.
The next sweep mends it, and only the header depends on it.

## Reading rules

`encoding/xml` drops what it does not know. `<Filter>logs/</Filter>`, a misspelt `<prefix>` or a second `<Prefix/>` would each have become a filter that matches everything.
One check covers them all: the rules are written out again, and must have as many elements and texts as came in.

No pass has been measured on a large bucket. It keeps no cursor on disk, so a device that is never on for a whole pass starts again each time.
