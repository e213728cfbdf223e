Packages: docs, journal. Release: 0.7. Status: current.

# A manual of 46,000 words, and a generated index

**The problem.** README.md and docs/ had 81,500 words by `wc -w`, and the limit is 50,000. The journal's index was one list of 960 entries, which did not say that an entry described a deleted mechanism.

| Part | Before | After | What went, and where |
|---|---|---|---|
| Contributors | 39,000 | 15,200 | Tuning and special cases that the code's comments give. Wire and disk formats became package comments. |
| Members and keepers | 24,900 | 19,000 | How things work inside, and remarks on earlier releases, which are now in `docs/formats.md` |
| Figures | 7,800 | 1,300 | Figures of earlier releases, and most detail of this one's. Each is at the end of its journal entry, under "Figures as the manual once gave them". |
| Promises, limits, security, known issues | 8,900 | 9,000 | Nothing but remarks on levels |

**How the cuts were checked.** A script compared each sentence of the old contributors' pages with every stretch of the code's comments and of the new manual, by the rare words that they share. The 500 or so sentences that matched worst were read.
Most were constants that the code declares. The formats and rules among them went into package comments, or back into the manual. A match of words is no proof, so a rule may have been lost. Commit 0c706d3d has the old pages.

**Wrong guesses.**

- I took the lab's kinds of miss and violation to be explained where they are declared. They are not, so their tables came back.
- I put the cases in which a gateway cannot recognise a repeat into one sentence. That read as a weaker promise, so the list came back.

**The index.** An entry's release is the first whose commit has the file. Its packages come from the commit that added it and the tests that it names, corrected by reading the titles and openings.
"Replaced" was judged by whether the mechanism still exists, helped by whether the entry's tests do. Those are model-labelled, and most entries were not read whole. So a "current" entry can still have details that have since changed.
