Packages: repair. Release: 0.4. Status: current.

# `status` said "Nothing to repair" after a laptop was revoked in mid-retirement

**Found by** a model tester of the fix of [`status-no-repair`](bug-status-no-repair.md). A retirement waited for a sleeper, and its keeper revoked the laptop. All 60 blocks had two other copies, and `status` gave the signal to wipe it.

**Cause.** A loss put in doubt only the volumes in whose ranking the laptop had been. A retiring laptop is in none, and a stand-in or former holder may be far down.

**Fix.** A loss puts every volume in doubt.

**Cost.** After each removal or verdict every host compares all its volumes once, and `status` says "Not yet confirmed" until each holder has been awake. Among 600 laptops that may be most of the time. It was not measured at that size.

**Test.** `TestALaptopThatIsRevokedWhileRetiringLeavesADoubt`, which fails without the fix.
