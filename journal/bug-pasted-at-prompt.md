Packages: console. Release: 0.4. Status: current.

# A whole code that was pasted at a terminal was refused as damaged

**Fixed.** **Found by** a model tester of the operator's tools. 0.3 had it too.

**How it showed.** A charter of six homes was "damaged: part of it is missing", however often it was pasted. A whole message was "no Keyroute code", and its code was left for the shell.
An empty line after a pasted phrase was taken for "no" by the next question.

**Cause.** A terminal that edits lines drops what is past 4,095 bytes on Linux, and 1,024 on macOS. And the first empty line ended the text, even before any code.

**Fix.** Codes and phrases are read with the terminal raw. An empty line ends the text only just after a whole code, and two do anywhere, if no more of the paste has arrived. A question at a terminal is asked again after an empty line.
`term.Terminal` could not be used, as it has the same limit.

**Tests.** `cmd/keyroute/terminal_linux_test.go`, on a real pseudo-terminal. The tester's script passes. Nothing was run on macOS or Windows.

**Cost.** A damaged code takes one more Enter before its error. Editing is only backspace, Ctrl-U and Ctrl-W.
