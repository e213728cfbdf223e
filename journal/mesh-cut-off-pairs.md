Packages: mesh. Release: 0.4. Status: current.

# The frame fuzzer's pairs that stayed cut off

A model reviewer's fuzzer has five nodes send altered frames into a whole simulated mesh. On 0.3, five of its 135 seeds left pairs of honest nodes cut off. Each had a line of 600 bytes. Four had a wrong packet limit, and one was not explained.
Its seed was not recorded.

| Code | Seeds | Left pairs cut off |
|---|---|---|
| 0.3, with the crash in relaying patched | 1 to 145 | Three. In each, a node on a line of 600 bytes stated a larger limit or none, as in [narrow-line](bug-narrow-line.md). |
| 0.4, with the fix for [line-narrows](bug-line-narrows.md) | 1 to 125, and 130 fresh ones | None, in 2.2 million packets |

The unexplained case did not recur, so its cause is still unknown. The reviewer had also cut the room for strangers to ten, which these runs did not.

On the same code, the reviewer's storm of calls (9,106 seeds) and its nights of sleep and new addresses (333 fresh seeds) found nothing.
