Packages: index, object. Release: 0.2. Status: current.

# When a refusal is certain, and a revocation that needs no disk

The witness's [check of access](witness.md) changed grants under load, and by chance met a stalled disk. The product's own tests had changed
a grant between requests and never during one, on disks that always worked.

## A write that got 403 and took effect

A write goes to all five seats. If three have heard of a revocation and two have not, the round ends as denied, and the next read finds the record on
one of the two and writes it back. Three of five seeds showed it; twice the write was a DELETE. A multipart upload had a second way: its object
was committed, and the record that ends the upload was refused.

| Option | Why, or why not |
|---|---|
| Say 403 only if all five seats refused, each at its first call | Exact, but one sleeping seat turns every plain refusal into a 10 s wait and a 503. Not built. |
| Have readers drop a record that its writer may no longer write | They cannot tell it from one acknowledged just before the revocation, so it loses writes. Not built. |
| Check the policy before the commit, and call any later denial a 503 (kept, `e4f43db`) | Every lookup names the newest policy, so the check costs no call. The client's retry gets a certain 403. |

The check already existed for uploads, where it was meant only to spare the uplink. Deletions and copies inside a bucket had skipped it,
which is also why a reader could "delete" an absent key.

## A revocation that waited for fsync

The roster's store saved each change before it published it, under one lock. That looked like the safe order. For a revocation it is the unsafe one: with
five hosts' disks frozen, an expelled member still read its data after 30 s, and a full disk would have kept it in for good.

| Option | Why, or why not |
|---|---|
| Refuse all service while the roster cannot be saved | A full disk would stop a host's reads, and a stall has no error to act on. Not built. |
| Publish everything first | A node could crash and forget a vote that others have seen, and then sign a rival one. Not built. |
| Publish peers' news first; save first what the node signs, and its first copy of the roster (kept, `92ff52c`) | Forgetting news in a crash is the same as having slept through it. |

With the same frozen disks the member now gets 403 at the first look, after 10 s. The price is that commands, which read the file, may trail the running node by one fsync.
