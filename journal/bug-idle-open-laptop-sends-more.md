Packages: mesh. Release: 0.6. Status: open.

# An idle laptop with the only open port sends four times what the manual says

**Open.** **Found by** a model tester of the network, on real processes behind Linux routers.

**How it shows.** Among twelve homes, four of them behind symmetric NATs, that laptop sent at a rate of 22 GB a month. The others sent 3 to 4.4.

**Cause.** Those four reach everybody else through it. In one idle minute it sent 318 KB of the control class and 193 KB of the index class. It forwarded 1,131 packets, while the laptops made 180 routed calls.

Two later runs gave 25 GB while the calls went over the trees, and 17 GB while the laptop passed for open and relayed them. In the second, 259 KB of its 602 KB in 90 s were relayed, for about 310 calls.
A build that logged each routed packet showed 36 KB of those in all, mostly handshakes. So there is no loop or leak to mend: the calls alone take it past the aim.

**Not tried.** To refuse that traffic would cut the four homes off. The housekeeping between laptops with no direct path would have to shrink severalfold. A second open port should share the load.

**Test.** `TestIdleOpenLaptopSendsMore` is the expected failure.
