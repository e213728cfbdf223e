Packages: roster. Release: 0.3. Status: current.

# What a second pass over the roster found

Most of these faults came from a second review, or from tests that failed first.

## A waking laptop

A laptop promises nothing after a sleep until it is caught up, so that a revoked device cannot write through seats that all slept. The rule was
"two laptops hold nothing new, or 3 s have passed". On real processes over loopback no thief's write got through. On a virtual network both halves failed:

- Laptops that wake together vouched for each other before an informed one, 400 ms away, had answered.
- A laptop whose network returned after a minute was caught up after 3 s, having heard from nobody.

Now it asks four homes, waits 750 ms after the first answer for the rest, and pulls from each that differs. With no answer it tries for ever. That costs
nothing, since a write needs two homes anyway. Such a lone laptop still gives newcomers their first roster, or no cooperative could start.

`keyroute device revoke` also said "Revoked" on a device that reached nobody. It now waits for a laptop to confirm, and says if none does.

## A dead branch

Laptops' weeks end at different times, so every proposed settlement is for a while three signatures short. Three colluders could hold two such back, and show them
to a node that woke. It then anchored on a branch that the others never took, and stayed in week 3 of 6 after hearing everything.

Dropping the anchor would let a past majority rewrite history. So a chain that misses the anchor counts if it is as long, and its last settlement also holds under the
node's own electorate. "As long" and not "longer", or two halves that are both stuck would never meet.

## A stream of admissions

Laptops sign whatever follows from their roster, and so agree only while it is still. Three colluders who let one admission loose for each hop of gossip kept
40 homes from ever agreeing. A laptop that has changed its proposal 64 times now also signs a lean one, which gives notice only of what six seniors back.
With 24 homes that settled in the 71st hop, with an expulsion in it.

Signing the lean one from the start would let it win in ordinary weeks, and starve admissions. Signing others' smaller proposals would let colluders settle empty weeks.

## Hand-overs

Heirs were recorded by laptop alone. A hand-over could list other homes' laptops, which threw them out or took their say. A second hand-over of one home also forgot
what the first heir had revoked. Both go away when the record is for a laptop and a keeper, since only the two keepers who voted can be affected.

## An expulsion that never became final

A test that an expelled member's space returns waited four minutes in vain, in three homes with weeks of 200 ms. Each vote brings a settlement with it, but a weekly
one fell between the votes, and the laptops then wanted six seniors in a cooperative of five. Real people who vote a week apart would have met the same.
Laptops now settle what the keepers of most homes have voted for. The blocks then went after 52 weeks, 161 s into the test.

## A settlement that was undone

The witness's growth from three homes to eleven stalled now and then, with a newcomer who could not vote. My first guess was that a late vote moved the head between two keepers'
`settle`. Neither 24 runs on real processes nor 600 simulated ones showed that. The rosters of a stalled run did show the cause: all three keepers had signed, the settlement held, and
they voted on the next newcomer before hearing so. The settlement that rode on those votes had the same parent and a lower hash, and replaced theirs.

Preferring a settlement made by hand in a tie would change how stored rosters fold, and a second ride would still outgrow it. So for ten minutes a node casts its member's vote
again on whatever has overtaken it, for the same motions and no others.

That exposed an older fault, in 4 of 13 runs. While a rival settlement is the last, a node drops the votes of members whom only the other had made final. It then took every peer
that still had them for one that was behind, as their digest was one of its own past ones, and never pulled them again. It now assumes that only for 2 s after a change.

One run in 15 still stalled in the same way, and its rosters were not kept. So the next two changes rest on reasoning. A vote brings no settlement with it while its voter's own
`settle` is pending. And a small roster's file holds no dropped statements, since commands fold the file and could find a chain in it that no running node followed.
After that none of 29 runs stalled, which is too few to rule it out. The command was `keyroute-lab witness growth --homes 11 --hot 2 --rate 1 --length 1s`, three at a time on four cores.

## Pasted text

Saved again in the ways that editors and mail programs save text, invitations (24 variants), requests (23) and `config.json` (44) were all read rightly, or refused with the cause.
A phrase with any note beside it was refused, even the text that set-up prints around it. Searching for 24 words with a good checksum would accept a wrong phrase once in 256 tries,
so lines that hold a word of no phrase are dropped instead.
