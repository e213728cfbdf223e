# An idle laptop with the only open port sends four times what the manual says

**Open.** **Found by** a model tester of the network, on real processes behind Linux routers.

**How it shows.** Among twelve homes, four of them behind symmetric NATs, that laptop sent at a rate of 22 GB a month. The others sent 3 to 4.4.

**Cause.** Those four reach everybody else through it. In one idle minute it sent 318 KB of the control class and 193 KB of the index class. It forwarded 1,131 packets, while the laptops made 180 routed calls.

**Not tried.** To refuse that traffic would cut the four homes off. The housekeeping between laptops with no direct path would have to shrink severalfold. A second open port should share the load.

**Test.** `TestIdleOpenLaptopSendsMore` is the expected failure.
