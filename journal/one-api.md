Packages: api, console. Release: 0.5. Status: current.

# One API for a member's actions

**The problem.** `membership.Desk` read the roster's file, decided, printed in 110 places and called the node by URL strings. A web page could have
reused none of it, and would have needed a second copy of 2,500 lines. The control API had two tokens: one for everything, and one for the status,
checked by hand in one handler. A phone needs something between them.

Reading the code showed a second fault. `expel` and `leave` described what would go, waited for `yes` for as long as it took, and then signed,
whatever had happened meanwhile.

## Where an action runs

| Option | For | Against |
|---|---|---|
| In the node, as the design review proposed, and in the command only if there is none | The commands would use the very requests that a page makes | The phrase would go to the address in `control.json`. After a crash that is a free port, which another user of the machine can take. The phrase cannot be changed. |
| In the node, with the caller signing | The node never sees the phrase | A page would need the signatures, the eras and the roster's encoding in JavaScript |
| **One function, run by whoever has the request** | A command behaves the same with a running node, a stopped one or none. Its phrase never leaves its process. | The commands' tests do not go through HTTP |

Only the third was built. To make up for its drawback, `Route.At` passes each reply through JSON even within one process, so a command cannot show anything
that a page would not get. `TestAPageDoesWhatTheCommandsDo` shares, votes and changes keys over HTTP on real nodes.
With `At` changed to call the node, `TestACommandSendsThePhraseNowhere` finds the phrase at a stranger's port.

A page has that same risk: it must send the phrase to a port, and a tab can outlive its node. Whoever builds it must have the node prove itself first.

## What a confirmation names

| Option | Why not |
|---|---|
| A plan that the node keeps under an ID | State to bound and expire, and it still has to be checked against the present roster |
| The roster's digest | Among thousands of members some statement always arrives while a person reads |
| The plan itself, sent back | Each action would have to validate a plan from outside, in code of its own |
| **A hash of the route, the request and the plan** | Chosen. Confirming plans again and compares. One function does it for all. |

The price is a second planning, so a command reads the roster's file once more. That was not measured on a large roster.

- **A command that asks nothing could have failed** whenever news came between its two steps. An empty digest for "whatever the plan is" would have mended that, and given
  every page a way round the check. Instead the command plans again, up to five times, and prints only the plan that went ahead.
- **Guests after a change of keys** send the plan back. The owner's list is meant to replace what a thief has written, so a change is no reason to refuse.
- **A new phrase comes with the plan**, and its public key is in the digest. Set-up used to print it between two writes, so that no crash could leave a member who had not seen it.
  Now nothing is written until the phrase has come back, and a page can make the member type it.
- **`undo`, `rescue restore` and `rescue lacking`** got scopes and types, but no digest. They work on objects that keep changing, and can be run again after an interruption.
  They repeat the request, and so can do more than their plan showed.

## Scopes

They are ordered: anyone, status, files, everything. Nobody needed a set. The scope is an argument of the one function that adds a route, and its zero value stops the program at its start.
A lesser token is a hash of the owner's, so nothing more is stored. That also means that one cannot be revoked alone: a phone will need tokens of its own in `Address.scopeOf`.
S3 keys are not in "files", since a key would outlive the token that made it.

`TestEveryRouteAgainstEveryToken` tries 110 routes with 7 tokens on a real node, against a list of its own.

## Did the behaviour stay the same?

One script ran 122 commands against the program before and after, on four homes with nodes stopped and running, from founding to leaving. 47 were refusals.
With keys and codes masked, and but for the order of founders, which follows their random keys, one thing differed: `host --uplink` on a stopped node prints two lines in the other order.

By reading, these differ too. A vote that cannot be cast is refused before its plan is shown. `device revoke` and `recover` print once they have waited for the laptops, and not before.
`recover` checks the directory before it asks for the phrase.

## Wrong guesses

- The first draft told a laptop from an own device by its capacity. The roster tells them by their home, and revoking an own device must change the keys. The plan now has a field for it.
- `TestRevocationsThatCrossLeaveNoRevokedDeviceWithTheKeys` still passed, but no longer tested what it had. Planning again after the phrase closes the gap that it used, so it passed with
  the loop that mends crossed revocations switched off. The gap between that planning and the signature remains, and `TestARevocationFromAStaleRosterChangesTheKeysAgain` fails without the loop.
- The review expected to save 100 lines. The code grew from 2,960 lines to 4,860, by the plans' types, by parting each decision from its words, and by wrapping long lines.

**Still open.** Refusals are sentences that name commands, such as "run `keyroute members`". A page can show them, but will want its own words for the common ones.
