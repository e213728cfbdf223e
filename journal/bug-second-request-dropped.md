Packages: console. Release: 0.4. Status: current.

# A prompt dropped the codes that followed an empty line

**Narrowed.** **Found by** a model tester of the fix for [pasted-at-prompt](bug-pasted-at-prompt.md). 0.3 had it too.

**How it showed.** Two requests were pasted at `keyroute vouch`, with an empty line between them. It voted for the first, and exited with 0. Ctrl-W no longer erased a word, which that fix had caused.

**Cause.** An empty line after a code ended the text, whether it was typed or pasted.

**Fix.** It ends the text only if nothing has arrived behind it. It cost nothing.

**Left.** A terminal hands a paste over in pieces. If one ends exactly at such a line, that looks like the Enter which the prompt asks for. That is [split-paste](bug-split-paste.md).

**Test.** Three cases of `TestCodesArePastedAtATerminal`.
