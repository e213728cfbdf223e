Packages: api, roster. Release: 0.4. Status: current.

# `home close` took an unfinished retirement

**Found by** a model tester of the commands, on real processes.

**How it showed.** `retire` was interrupted while the laptop still held all its blocks. `home close` revoked it, and advised waiting for `retire`, which refuses to run on a revoked laptop.

**Cause.** The keeper's device saw only that the laptop was retiring. Nothing told it when that had ended, and by then the laptop is usually unplugged.

**Fix.** Before `retire` says "safe to unplug", the laptop signs that into the roster, under the number of its present terms. `home close` wants that of every laptop that is not abandoned.

**Test.** `TestAHomeClosesOnlyOnceItsLaptopsHaveHandedAllOn` in `internal/membership`. `TestKeepersHandOverCloseAndLeave` had closed a home straight after `host --retire`, and waits for `retire`.

**Cost.** One more kind of statement. A laptop that retired before the upgrade, or by `host --retire` alone, needs `keyroute retire` once more, or `keyroute device revoke`.
