Packages: rpc. Release: 0.3. Status: replaced by [levels](levels.md).

# One protocol number, and silence between numbers

## The problem

The storage calls had to break once, and nodes upgrade in any order. Released nodes find out what a peer can do by trying a method, and
one of those fallbacks counts "no such method" as consent to delete a block.

## The options

| Option | Why, or why not |
|---|---|
| New method numbers beside the old | A new node would answer an old call with "no such method", which is that consent. |
| Refuse old calls with an error text that says to upgrade | It would reach old users. But an old host takes an error for a sign of life, and would not move its seats. Every caller in two releases would need checking. |
| Break the mesh too | An early upgrader might have no open port of its own version to join by, and nobody could name the others. |
| Keep the mesh, and drop calls of another number (kept, 94e3d53) | Each side sees a sleeping laptop, which is the case that everything is already tested for. |

The number was already in the first byte of every call's packet, so dropping took no code. To name a peer, the handshake gained a frame that old nodes skip.
A call is still sent to a peer that is known to differ, and fails at its first timeout. Failing before sending would never notice the peer's upgrade.

`rescue` needed a guard of its own: it would have offered to restart partitions whose seats were merely on the other side.

## Wrong guess

I expected the side with most laptops to serve. The old side does. The new side does not until nearly all of a partition's seats have upgraded, because
an upgrade is a restart, and restarted seats need four disks of five. So the manual says to upgrade the laptops first, and together.

The upgrade test used to require both versions to work together at every step. It now requires right answers from a side that can serve, refusals from one that cannot,
and every acknowledged object at the end. It runs both releases, with timers so short that each step is days of silence.
