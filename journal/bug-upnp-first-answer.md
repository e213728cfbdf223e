Packages: mesh. Release: 0.7. Status: current.

# UPnP tried only a router's first answer, and went by the proxy

**Fixed.** **Found by** a model reader. No real router was tried.

**Cause.** A router can announce several devices, of which one has the line. 0.6 kept the first. Its requests also took `http_proxy` from the environment. Either left the port unmapped.

**Fix.** Up to eight descriptions are tried as their answers come, and requests to the router take no proxy.

**Cost.** A router with no line is given the whole 2.5 s of a search.

**Test.** `TestEachOfARoutersDescriptionsIsTried`.
