Packages: api. Release: 0.4. Status: current.

# With no terminal, `device revoke` gave a thief's guest the new keys unasked

**Found by** a model tester of the commands, on real processes.

**How it showed.** A stolen device shared a bucket with an accomplice. The owner ran `keyroute device revoke stolen < phrase.txt`, which printed the guests and went on. The accomplice read a later write.

**Cause.** "No terminal" was taken for yes.

**Fix.** With no terminal and no `--yes`, `device revoke` and `device rekey` change the member's keys, list the guests, and give them nothing.

`expel`, `leave`, `settle` and `home close` still run with no terminal. On one they only ask whether the user meant what the command line says, and scripts rely on them.

**Test.** `TestGuestsGetNoNewKeysUnasked` in `e2e`.

**Cost.** A script that revokes devices must pass `--yes`, or its member's shared buckets take no writes until `keyroute device rekey`. Two tests of ours needed that flag.
