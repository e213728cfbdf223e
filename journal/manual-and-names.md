Packages: docs. Release: 0.3. Status: current.

# Half the manual, and one meaning for each name

## The problem

At `a12b2de` docs/ had 41,440 words by `wc -w`, a quarter of them figures of several commits side by side. A keeper met seats, roots and
verdicts on the page about closing a lid. The page on architecture said that the linter held its layers, yet `node` imported `status` from a layer above.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Figures of earlier code | Keep them, marked as old; delete them; move them | [Moved whole](earlier-figures.md). A marked figure still gets quoted, and later entries compare with them. |
| Tables of options and metrics | Keep them in the manual; leave them to `--help` and `/metrics` | The second, but for options that change what a run measures. They could not then disagree with the program. |
| Keeping lists true | Care; tests | Tests, in `e2e/manual_test.go`: links, test names, workloads, settings, this journal's index, and the layers against the real imports. 23 journal entries were not in the index. |

Four planted imports each failed the linter, and the three that cross layers also failed the test.

## Names

| Word | Keeps the meaning | The other meanings are now |
|---|---|---|
| seal | encrypt | *freeze* an epoch |
| witness | the independent check | *monitor* of a silent host; *holder* of an epoch |
| shed | drop a forwarded packet | *hand on* a copy; *refuse* a request |
| keeper | the member who looks after a home | *lender* of a cached block |
| courier | the mesh's package | *carrier* of a parked partition |

The last two clashes were made after the review that listed the first three, which is the reason for a glossary.

**What went wrong.** Renaming *seal* also changed two comments in which it did mean encryption. No test reads comments; reading them found it.
**Left:** in the code, *verdict* also names the outcome of a bucket's deletion, and two private types are called `outlook`.
