Packages: roster. Release: 0.7. Status: current.

# An earlier keeper could revoke an adopted laptop for ever

**Fixed.** **Found by** [a model reviewer](roster-third-pass.md).

**Cause.** A revocation may cross an adoption, and the laptop be stolen. Neither had a date, so the revocation always counted.

| Design | Verdict |
|---|---|
| The adoption overrides it | That readmits a stolen laptop after `device revoke` has succeeded. |
| The adoption names its week | A device that is behind names an old one, with the same result. |
| A new list in the weekly settlement | 0.6 would find another ID for it, and could not follow the vote that upgrades it. |
| **The settlement gives notice of the adoption, in the list that it has** | Built. Earlier keepers can revoke until the next one, which records what they have revoked. |

**Cost.** That leaves them one to two weeks, as after [a hand-over](bug-hand-over-revocation.md). Each adopted laptop has the fold search the chain.

**Tests.** `TestAnEarlierKeeperCannotRevokeALaptopWhoseAdoptionIsSettled`, and `TestAnAdoptionUndoesNoRevocation` for the other side.
