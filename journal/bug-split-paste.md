Packages: console. Release: 0.4. Status: current.

# A paste that pauses at an empty line loses its later codes

**Now.** `TestAPasteThatPausesAtAnEmptyLineLosesNoCode` passes. The rest of this entry is from before that.

**Then open.** **Found by** a model tester, as what the fix for [second-request-dropped](bug-second-request-dropped.md) left.

**How it shows.** A code and an empty line reach the prompt, and a second code follows after a pause. The prompt returns the first alone.

**Cause.** The prompt asks for Enter on an empty line. Up to the pause, the paste is the same bytes as one code and that Enter.

**Test.** `TestAPasteThatPausesAtAnEmptyLineLosesNoCode` was the expected failure, on a real pseudo-terminal.

**No fix was built.** No rule that goes by those bytes can tell the two apart.

| Way | Why not |
|---|---|
| Wait a moment for more | A longer pause still splits the paste. |
| End only with Ctrl-D | The prompt of every release has ended with Enter. |
| Have the terminal bracket each paste | Not all terminals can, and some print the request for it. It could not be tried on macOS or Windows. |
