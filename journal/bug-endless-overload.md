Packages: index. Release: 0.4. Status: current.

# A stall of half the hosts caused an outage that did not end

**Found by** a model tester of overload, in the lab: 42 hosts on three cores, half of them stopped for 30 s.

**How it showed.** About 85% of requests were refused for the rest of the run, with the processors full and almost no epoch begun.

**Cause.** Missed pings made partitions look as if they had no quorum. Each then asked the ranking for news, and probed its candidates, with no limit for the host as a whole. That load made more pings miss.

**Fix.** A host's own work shares [one window](index-mornings.md), which shrinks while its calls are late. [Futile attempts end early](index-overload.md). Those entries have what else was tried.

**Tests.** `TestAMorningOnASlowMesh`, and the tester's `TestAHostWithoutQuorumsAsksAfterThemAtABoundedRate`, which the tester saw fail on 0.3. In one run of the tester's script on three cores,
the last refusal came within 10 s of the stall's end.

**Cost.** An overloaded host replaces its seats more slowly.
