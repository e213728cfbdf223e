Packages: index. Release: 0.4. Status: current.

# A gateway that had believed lying founders never found the true seats

**Found** by the model that looked into seed 5178 of `TestLiars`, which had [once failed](second-review.md) with a run of false `NoSuchBucket` answers. The simulation has since given every gateway one answer before the faults.

| Simulation, without that first answer | Result |
|---|---|
| Seed 5178, 20 runs | None failed. |
| Seeds 5100 to 5299 | 5296 failed: the bucket did not answer after the faults. It passed 18 more runs. |
| One device at first reaches only the liars, 60 seeds from 5178 | 16 failed, 5178 among them. In 5 the answers were false, with `NoSuchBucket` in the history that was read. Every other failure was a bucket that did not answer afterwards. |
| The same, with the fix | 1 failed, with false answers. |

So the suspected cause does give such answers. That it caused the first failure remains unproven.

**Cause.** A gateway that knows no epoch believes three homes, and hears such an epoch again every 30 s. But it did so only when that epoch's seats answered.
Once the liars fell silent it only searched for a later epoch, and theirs had the highest number. It answered 503 until it was restarted.

**Fix.** A round that has lost its seats also has a weakly backed epoch heard again.

**Test.** `TestAGatewayThatLiarsMisledFindsTheTrueSeatsAgain`.

**Cost.** One hearing in 30 s for such a partition, while requests for it fail.

**Not done.** The false answers remain: while the device reaches only the liars, and until the next hearing. That is the [gap](../docs/contributors/collusion.md#what-is-left) for colluders who once had a majority.
To demand a fourth home would stop every device that starts at night with three homes awake.
