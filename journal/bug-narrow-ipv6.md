Packages: mesh. Release: 0.4. Status: current.

# A narrow IPv6 path failed large requests, though IPv4 was sound

**Found by** a model tester of home networks.

**How it showed.** A home's IPv6 ran through a tunnel that silently dropped packets over 1,400 bytes. Small requests worked, and PUTs of 500 kB got 503 after 45 s.

**Cause.** A node had one limit, and the largest probe that reached any neighbour set it. One IPv4 link hid the tunnel.

**Fix.** Each IPv6 path has its own limit: the 1,232 bytes that every such path carries, unless a full-sized probe has crossed it within 15 s. That covers a tunnel at either end or between them, and one that narrows later.

**Test.** `TestANarrowIPv6PathCarriesBulkData`.

**Cost.** The first round trip of a transfer over IPv6 takes two packets for one, and a busy path carries a probe every 5 s.
