Packages: mesh. Release: 0.6. Status: current.

# A line that was narrow only inwards made downloads hang

**Fixed.** **Found by** a model tester of the network, on real processes behind Linux routers.

**How it showed.** A member's line dropped incoming packets of over 1,400 bytes. Uploads worked, and no download of 100 KB ended within 30 s.

**Cause.** A node measured its line with padded probes, whose answers were short. Everybody sent to it by that limit.

**Fix.** A probe of the line asks for an answer of its own length, so the limit holds both ways. No answer is longer than its question.

**Test.** `TestALineThatIsNarrowerInwardsCarriesDownloads`.

**Cost.** Twice the bytes for probes: one more full packet every 15 s on a line in use.

**Not covered.** A neighbour of 0.5 sends a short answer, which hides the fault. Nothing measures a narrow IPv4 link between two providers, which is neither node's own line. The simulator shows that. Both are listed as `narrow-link`.
