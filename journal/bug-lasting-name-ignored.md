Packages: mesh. Release: 0.6. Status: current.

# A laptop's new address was ignored for ten minutes, though its lasting name was right

**Fixed.** **Found by** a model tester of the network, on real processes behind Linux routers.

**How it showed.** Only the home with the open port got a new address. A device that could reach no other laptop got 503 for ten minutes.

**Cause.** A node looked names up often only while it had no neighbour outside its home, and the other laptops had each other. Strangers and siblings counted as such neighbours too.

**Fix.** Each node notes whether a lasting address has answered. It tries the address again when it loses its link to that laptop, and a laptop goes on doing so every 10 s until it answers. Only laptops of other homes count as neighbours.

**Test.** `TestAHostLooksALostNeighboursNameUpUntilItAnswers`. In the tester's script the device was served 1 s after its start.

**Cost.** While such a laptop sleeps, each of the others makes a lookup and sends four small packets every 10 s, for at most four names.
