Packages: bucket, object. Release: 0.7. Status: current.

# A second party's check of the one commit

A model that wrote none of [the one commit](one-commit.md) read it, and probed three homes of real processes, with no faults. Level 3 was a cooperative that 0.6 had founded, with the new program on every node.
Its proxy was a header on boto3's requests, and a late request was one that it signed and sent afterwards. No real proxy, phone or node of 0.6 took part.

## What broke

| Probe | Level 4 | Level 3 | Now |
|---|---|---|---|
| Through a proxy: PUT, PUT, tags and DELETE of one key | All succeed | Two get 400 | All succeed |
| Through a proxy: a batch that deletes 260 versions of a key, with three tries | 200 | 503, with 128 left | 200 |
| Late lifecycle rules, after their client has deleted them | They return | They return | Refused |
| A late suspension of versioning, and a late part | Both take effect | The same | Open |
| A late PUT, after another client has tagged the later one | It replaces that | Refused | Open at both levels |

Below level 4 no record names its sender, so a gateway took its client's last write for a rival's, and even a batch's own steps. It now remembers the senders of its last 8,192 records.
That gives level 3 the rule of level 4 at one gateway, with its hole in the last row. Dropping the rule below level 4 would have been simpler, and would have refused no late request there.
Settings now have the same guard as objects, as rules that return can delete files.

**Tests.** `TestARelayedClientIsNotRefusedForItsOwnWritesBelowLevelFour`, `TestARelayedSettingThatArrivesLateReplacesNoLaterOne`. Both fail without their fixes.

## Two proofs that failed

A limit needs a proof that no design ends it, refusing included. Both of these showed only that the refusals would cost much.

| Claim | A design that ends it |
|---|---|
| A late request looks like one that must be accepted, if its relay is undeclared, or it shares a second, or has another address | Refuse every write that is not signed after the record which it replaces. |
| Likewise after a third write | Keep each key's highest signed date. |
| No date suits both a folder's sync and a mirror that is made during an upload | Let a copy to another bucket keep its source's date, and refuse an overtaken upload. Or refuse an upload whose key was copied meanwhile. |
| No date lies on two clocks | Refuse a PUT that is signed before the date which it would get. |

None was built. So [`cut-off-client`](bug-cut-off-client.md) and [`sync-goes-by-dates`](bug-sync-slow-clock.md) stayed open, and their entries say what followed.

Amazon's page on object metadata says that only S3 sets an object's date. Three other texts quote it as dating a multipart upload by its start. A search found nothing on a single PUT.

## What held

| Probe, at both levels | Result |
|---|---|
| Gateways ten minutes slow and fast: a PUT, a copy within and between buckets, a multipart upload | All dated within a second or so |
| An undo to a typed time, on those gateways | Refused with nothing changed. It works on one with a right clock. |
| Deletes by id every 0.1 s as a retention ends, directly and through a proxy | 403 while the version reads, and then 204. Before the fix, level 3 also gave a 400 behind the proxy. |
| The region `tunnel`, also as a new bucket's location | Works |
| One link used twice through a proxy | The second gets 400, as the changelog warns. That worked in 0.6. |

At level 3, 54 pairs of a repeated write and an event gave three flags, none a broken promise. Two are parts, which are stored again. One is a batch's entry that was refused at first, and made once by the repeat.

Reading found no write that is reported as refused after it may have applied. Three commits that count as no effect do leave something behind a refusal: an upload's ending, the end of an upload that is too old, and the removal of a retention that has run out.
It also found that a step of the gateway's clock during a PUT misdates it. A forged dissent and a rival between the two steps of a deletion were not played.
