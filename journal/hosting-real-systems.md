Packages: lid. Release: 0.2. Status: current.

# What real systemd, Wine and Arm found

The service and the lid had met only stand-ins, and the Windows and Arm builds had never run. `scripts/try-service` and `scripts/try-systems` are the trials.

## logind refused the lid's lock to an ordinary user's service

On the first boot, `systemd-inhibit --list` said "No inhibitors". The node asked for one lock on `sleep:shutdown`. From the service of a user who is not at the screen:

| `systemd-inhibit --mode=delay --what=` | Result |
|---|---|
| `sleep` | granted |
| `shutdown` | granted |
| `sleep:shutdown` | Access denied |

The stand-in granted anything with "sleep" in it, and the refusal was logged only at debug level. The node now takes two locks, logs a refusal
and tries again each minute, and the stand-in refuses what logind does.

## Installing under su left a unit that could not be removed

With no session, `systemctl --user` fails. The library had by then written the unit, so the first install said "exit status 1", the second "Init already
exists", and uninstall "exit status 1". The user's systemd is now asked for its version before anything is written.

## A slow laptop does not hand over every empty seat

The trial first demanded a complete hand-over, and its second suspend failed that: 376 seats were left after 4 s. Among seven laptops each has most of
the 1,024 partitions, and empty ones move three at a time on purpose, behind those with records. The warning did not say which kind were left. It does now,
and **the trial was loosened** to demand what the end-to-end test does: that no seat with records is left. None of the four hand-overs since has left one. One was
complete in 3.1 s, and the others left 67, 101 and 382 empty seats. A first write to an empty partition moves its seats at once.

Loosening it was wrong, and [the strict check is back](hosting-hand-over.md).

A laptop that joins late holds no seats at all, since nobody gives one back. The trial pauses two others before each sleep, so that there is something to hand over.

## Windows, under Wine

| Obstacle | Whose | Outcome |
|---|---|---|
| Go's runtime needs `bcryptprimitives.dll` | Wine 8, in Debian 12 | Debian 13's Wine 10 has it. |
| Go sets `SIO_UDP_NETRESET` on every UDP socket, and fails if it cannot | Wine 10 | The trial builds with an overlay that drops that call. The released program does not run under Wine. |
| The service times out as it starts | Wine 10 runs `services.exe` in session 1, and Go knows a service by session 0 | Untried. |

The demo then worked unchanged. The package tests found more, since Wine enforces Windows's rules on open files:

| Package | Failure | Outcome |
|---|---|---|
| `index/store` | A damaged file could not be renamed aside, so the host could never start. bbolt leaves the file open when it panics. | Fixed. Its memory map still leaks, so that file cannot be deleted until the node stops, and two tests fail in their clean-up. |
| `block` | A test links to `/dev/full`, and the write through that link succeeds. | Left. |
| `s3` | `TestExpectContinue` once got 100 in place of 404. | A later commit passed 30 runs under Wine and 1,500 on Linux. [A likely cause](hosting-on-real-processes.md) was found later. |

## Arm and 32-bit x86

Nothing was found. qemu-user keeps the host's memory ordering, so it cannot show a race that only Arm would.

## Figures as the manual once gave them

### The service and the lid

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/keyroute && sudo scripts/try-service bin/keyroute guest
```

This was recorded in `b7b6bed2`, and has not been repeated on later code. It ran on a busy Linux VM with 32 cores of AMD EPYC.
One of seven laptops is Debian 12, with systemd 252 and NetworkManager 1.42, on two cores that qemu emulates. It is far slower than a real laptop.
The trial demands that every seat is handed over in the 4.75 s that logind leaves, and **it fails at the lid**.

| Step | Result |
|---|---|
| The user logs out | The node runs on, and blocks idle sleep. |
| The lid closes, with NetworkManager's hook | Of 598 seats, all with records are handed over, and some empty ones are not. |
| `systemctl suspend`, with the hook | 433 seats in 4.3 s |
| The same without it | The node gives up after 2.2 s. |
| `systemctl reboot` | 379 seats in 4.4 s. The node is back with nobody logged in. |
| `kill -9`, or a power cut | It is back. |

Every object could be read while the guest slept. The other laptops move the seats that it leaves behind.

### Routers and other systems

`sudo go test ./e2e -run TestPortMappingWithARealRouter` tries PCP, NAT-PMP and UPnP against miniupnpd.

`sudo scripts/try-systems wine` tries linux/386, linux/arm and linux/arm64 under qemu-user, and windows/amd64 under Wine. Nothing has run on a real Mac or on real Windows.
