Packages: claim. Release: 0.7. Status: current.

# Claiming a laptop with a short code

**The problem.** A laptop was bound to one keeper's invitation from its first command. So a workshop could not finish it, and the keeper carried 215 characters to it and 282 back, and typed the phrase for each laptop.

| Option | Verdict |
|---|---|
| The invitation as a file on the stick, and the offer as a QR code | It ran in a trial. But each home needs its own stick, and the keeper a camera. |
| Unclaimed laptops announce themselves, and the page lists them | The keeper must still type a code, or a neighbour could claim one. The list would then only tell strangers what is there. |
| A PAKE, with six digits | The shortest code. No well-kept Go library has one, and guesses must be counted, so a neighbour could lock the keeper out. |
| **Twelve characters, hashed with Argon2id into a key** | Chosen. It takes two library calls. An overheard call allows guessing at leisure, but there are 2⁶⁰ codes at 64 MiB each, and a code ends with its process. |

Calls are broadcast rather than multicast, as a listener for those need not follow the interfaces while somebody sets up the Wi-Fi.

**The order of the steps.** If the laptop set itself up on the first call, a mistyped phrase would leave it bound to that keeper, with no terminal to undo that. If it kept its key only in memory, a power cut after the keeper had signed would leave a laptop in the roster that never runs.
So it keeps a seed on disk, derives a key for each keeper who asks, and sets itself up only on the second call. A claim that broke off is made again with the new code, and needs no phrase.

**What it costs.** A tenth of a second and 64 MiB for each code, twice. A mistyped code is reported after 8 s, as a laptop says nothing to a call that it cannot open. Networks that keep their devices apart, or have no IPv4, need the pasted offer.

`TestLaptopsFromAWorkshopAreClaimed` runs it on a bridge between network namespaces. No real Wi-Fi was tried.
