Packages: roster. Release: 0.3. Status: current.

# Laptops settle, and colluders gain nothing by waiting

**Problem.** A settlement took the keepers of most homes at their keyboards: 111 of 220. With four of seven keepers gone it stayed at "3 of 4 homes"
for good, even after they were expelled. Votes to expel split (six voters made three motions of two), and three expelled members expelled a keeper half a minute later.

## What may the laptops settle?

The first idea was "whatever has stood for a week". That hands the cooperative to any three members. Each settlement renews their allowance and gives their
invented members a vote, so two homes a week become a majority in two years, or much sooner once the invented ones vote. No rule about the graph of vouchers helps:
a real committee of three looks exactly like three colluders. Only the attention of further people tells them apart.

| Option | Verdict |
|---|---|
| Settle everything, and rely on objections | Three members take over an unwatched cooperative. |
| Settle only what 2*t* members voted for | The simplest that is safe. But every ordinary admission would wait for three more people. |
| Charge a newcomer's votes to their vouchers | Needs every admission's votes for ever, and is one shared allowance when one committee admits all. |
| **Settle admissions on *t* votes, into members who have no allowance. All else takes 2*t* seniors.** | Chosen. *t* colluders cannot make a senior, so their power never grows. 50 members a home bounds what they add. |

These were argued and not built. The property test of patient colluders then found a hole that the argument had missed. With seven homes, three colluders expel one keeper,
whose laptop stops signing, and abstain: three of seven can never settle. So a laptop whose keeper's expulsion is open still signs.

## How do 600 laptops sign the same thing?

With a timer for each motion on each laptop, the ripe sets differ by days and never match. So each weekly settlement gives notice of what the next will close,
and the proposal is a function of the roster alone. A laptop keeps one timer, which counts ticks while it has a neighbour. Objections are statements for the same reason.

Who takes part is written into the chain, and not read from old ballots: a late ballot on an old settlement would otherwise change the electorate of all that follow.
The majority never falls below *t* + 1 homes, or colluders would only have to outlast the rest. For a sudden loss, most of the seniors can settle in person.
Letting open expulsions thin the electorate was the other way out, and would let a third of the homes take over.

## Undated revocations against history

A revoked device's ballots must be void, but nearly every old settlement has a signer that has since been revoked. So a revocation counts against the last settlement, and
against all after the week that records it. In a cooperative of three, revoking an old phone would then undo the last admission, however old. Laptops now countersign the last settlement, which
also shows that they take part. The claims behind a settlement's proof are exempt from the limit on devices, or a keeper could break the chain by claiming 256 more.

## Who expelled whom first?

A set of undated statements cannot say. "Both go" lets the expelled take revenge, and "neither goes" lets them return. Refusing gossip from them fails with one accomplice.
Laptops now sign each expulsion that they see in force, and the one with more homes stands. The list of spared votes, which caused the splits, is gone. Its price: expelling a member,
or revoking a device, suspends unsettled decisions that had only three votes. Both commands say so.

Votes to settle split in the same way on real processes, when a keeper had not yet heard the last vote: 8 and 2 of the 10 needed. `settle` now signs every proposal that agrees. The lag itself came from pulling from neighbours that were merely behind, and then resting from them for 2 s. A node now knows its own past digests.
