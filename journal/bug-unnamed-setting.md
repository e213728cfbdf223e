Packages: config. Release: 0.4. Status: current.

# Three mistakes in `config.json` got unclear messages

**Fixed.** **Found by** a model developer, who tried 95 ways of saving or mistyping `config.json` and `s3-keys.json`, and 21 more of their own. None lost a setting silently. `null` counts as leaving the setting out.

**How it showed.** A bad duration did not name its setting. A timer outside `timers` was only called unknown, though the manual lists it. A file that was no object was called `""`.

**Cause.** The decoder names a field only in its own kind of error, and has no name for the whole file.

**Fix.** The messages say which setting, or what to check.

**Test.** Three cases in `TestMistakesAreNamed`.

**Cost.** None known.
