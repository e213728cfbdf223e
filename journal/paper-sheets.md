Packages: phrase. Release: 0.7. Status: current.

# Three sheets for one phrase

One paper was a member's only way back. A second copy doubles the chance of theft, and nobody found out that theirs was lost until they needed it.

| Option | Why not |
|---|---|
| Shares held by trusted contacts' devices | It needs calls, waits and notices, and fails when those devices are gone too. Paper needs nothing that runs. |
| SLIP 39 | It has another word list, 33 words a share, and a passphrase that we have no use for. |
| Shamir's scheme in a prime field, from a library | The usual groups hold under 256 bits. The next size makes a sheet half as long again. |
| Three sheets that each have two thirds of the words | One sheet leaves 85 bits to guess, and shows words of the phrase itself. |
| **Shamir's scheme over the field of four elements** | Chosen. For two of three it is a few XORs, and a share is as long as the phrase. |

A sheet has 27 words, so that none can be typed in as a phrase and open an empty identity. The three more hold its number, a tag of its set, and a checksum of 16 bits. Two sheets of different sets pass for a pair once in 65,536 times, and the cooperative then does not know the phrase.

`phrase.Parse` takes two sheets, so every command and dialog that asks for the phrase does too, with no change.

**What it costs.** Sheets cannot be withdrawn, as the phrase cannot be changed. Two holders together are the member for good. A member who has lost the phrase and has no sheets still cannot get a new one.

The yearly check is by device, in the file `paper-checked`. In the catalog it would be asked once for all devices, but would need the laptops in order to say that a paper is there.
