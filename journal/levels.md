Packages: level. Release: 0.5. Status: current.

# Levels: neighbouring releases work together

## The problem

Nodes of different protocol numbers take each other for asleep. With half of six laptops upgraded from 0.3, every member got 503, and 220 households cannot upgrade within an hour.

## The options

| Option | Why, or why not |
|---|---|
| Each pair of nodes agrees on what both support | Enough for a call, but not for a stored record, which outlives the call and moves to other seats. Every caller would keep two paths. |
| The level is the lowest that any laptop announces now | It falls when an old laptop joins or one goes back, after data has been stored in the new format. |
| The level rises once laptops in some fixed number of homes say so | It never falls, but that many liars could shut everybody else out. |
| The weekly settlement raises it (kept) | Most homes sign those already, and their chain only grows. It costs one to two weeks. |

The last settlement can be replaced, or undone by a revocation. My first rule was "the level as of the settlement before the last". That falls too: if the last one is undone,
the one before it becomes the last. So the level goes by the node's anchor, which never moves back (`TestTheLevelOutlastsTheSettlementThatMadeItCount`).

## How many may be left behind

With one home in twenty left behind, 11 of 220, about 1.5 of 16,384 volumes would have all three copies on laptops that count as asleep (by arithmetic). So the bound is two homes,
with which that cannot happen. The price is that three careless keepers delay new features for everybody, until they upgrade or are voted out.

A laptop that is too old drops every packet of a call, in and out. That is the state of a sleeping laptop, which every part is tested against. Answering with an error was rejected
before, in [the entry on protocol numbers](protocol-number.md). Ending the process was rejected because the laptop may be the mesh's only open port.

Members' own devices do not announce. No decision waits for them, and 5,000 more statements for each release would be folded by every node.

## Fields that a node does not know

A record could name the level that it needs, and harmless fields could then be added freely. But a writer could forget to set that, and a lock would be ignored in silence.
So any unknown field in a record stops its reader, and no writer has to remember anything. Copying a record does not check, as one stored record must never stop the copy of a partition.

## One length for a generation

The same announcement carries the laptop's `generation` setting, and the roster takes the median by homes. Seats used to compare settings among themselves, which could freeze an epoch.
A laptop that has announced nothing counts as the default. If it counted as abstaining, one keeper could shorten everybody's generation, and with it the time for which deleted data is kept.

## Checked

Six laptops and two devices went one by one from bfbdb2f6 to 19b01902, which differ by the call `status.release`, while a client wrote and read. None of 1,977 requests needed a second try, and all 997 objects read back.
`TestACooperativeUpgradesOneLaptopAtATime` goes on until the level rises, with one laptop and one device left behind.

## Not solved

A device that is too old drops statements of kinds that it does not know, so its roster's digest never equals its neighbours', and it goes on comparing. That costs traffic, and was not measured.
