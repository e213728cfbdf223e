Packages: check. Release: 0.7. Status: current.

# Tests that changed with the one checker

[One outside checker](one-checker.md) has the witness's, which a second party has read. A second reader has yet to check these.

| Test | Change | Why |
|---|---|---|
| Repeats in `contest` and `repeatLate` | Each attempt is recorded, and the judge joins them. P26 now bounds each attempt in `judgeReply`. | A withheld success bounds the write's time, so the order is tighter. |
| `judgeVersionList`, sightings | A version that another write could have made too, with the same bytes and no id of its own, is not placed in a listing's order. | The new load stores the same bytes twice. The old one never does. |
| `access` | A limited key sends no ListBuckets. | It failed for want of a right that the request does not need. The witness sent that request only through a device's own key. |
| `access` | An expelled owner's guests may read, and must not get 403 for it. | [The promise changed.](../docs/members/sharing.md) |
| A held-up first attempt | It is dropped if its gateway has restarted. | It had failed `late-repeats` by [the open bug `cut-off-client`](bug-cut-off-client.md). |
| The same, for a Complete | It may get `NoSuchUpload`. | The load had aborted that upload. |
