Packages: index. Release: 0.4. Status: current.

# A guest without access was told that the homes are out of reach

**Found by** a model tester of the clients, on real processes. 0.3 has it too.

**How it showed.** All laptops were awake. A guest's access ended while her program had 32 reads going. Some 1-3% of them waited 10 s and got a 503 that blamed unreachable homes, in place of 403. Nothing was read or written.

**Cause.** A seat checks its copy of the policy with the others before it refuses, and does so at most 50 times a second for all callers together (`index/host/policy.go`). Past that it answers "busy", which a round counts as no answer.

**Fix.** Callers that wait for one bucket share the next check, and checks wait up to 2 s for their turn. If seats are still too busy, as when over 50 buckets a second are refused for long, the 503 says so.

**Test.** `TestABusyGuestWithoutAccessIsAlwaysToldSo`.

**Cost.** A refusal may wait for two checks.
