/*
 * One epoch of three seats whose hosts crash and reboot, with the note of package lineage and the keeper's word.
 * Messages behave as in seats.pml, and the properties are its agreement and durability.
 *
 * Either one host's disk is imaged at any time and put back at any reboots, or any disks are emptied and know it.
 * A keeper answers truly. Each -DNO_... switch removes one rule, and must break a property.
 * -DREBOOTS asserts that two seats which have both rebooted never decide. Spin must refute that, or the word would be of no use.
 */
#define N 3
#ifndef BALLOTS
#define BALLOTS 2
#endif
#ifndef WRITES
#define WRITES 1
#endif
#define IMAGED 0 /* the hosts are alike, so one stands for all */

typedef Disk {
	bool has; /* the write */
	bool blank;
	byte promised;
	byte accepted;
	bool word /* only with -DNO_MEMORY_ONLY */
};
Disk disk[N];
Disk image;
bool imaged, emptied;
bool restored; /* the image has been put back, as its keeper remembers */

#define NAMED 0 /* the run that the epoch names */
#define HEIR 1  /* that run is in its lineage */
#define OTHER 2
#ifdef REBOOTS
byte standing[N] = OTHER;
#else
byte standing[N];
#endif
byte shown; /* the seats that have vouched for the write */

/* How a seat counted when it answered. */
#define ABSENT 3
#define LIVE 4
#define DISK 5
#define BLANK 6
#define KIND(i) (disk[i].blank -> BLANK : (standing[i] != OTHER -> LIVE : DISK))

#define IDLE 0
#define FREEZING 1
#define ACCEPTING 2
typedef Proposer {
	byte phase;
	byte as[N] = ABSENT;
	byte inherited;
	bool found;
	byte value
};
Proposer p[3];
byte decided;

#define ALL(b, kind) ((p[b].as[0] == kind) + (p[b].as[1] == kind) + (p[b].as[2] == kind))
#define QUORUM(b) (ALL(b, LIVE) >= 2 || ALL(b, ABSENT) == 0 && ALL(b, BLANK) <= 1)
#define READABLE(i) (standing[i] == NAMED && !disk[i].blank && disk[i].accepted == 0)

inline copy(to, from) {
	to.has = from.has;
	to.blank = from.blank;
	to.promised = from.promised;
	to.accepted = from.accepted;
	to.word = from.word
}

inline durable() {
	assert(decided == 0 || shown == 0 || shown == 1 || shown == 2 || shown == 4 || p[decided].found)
}

inline advance(b) {
	p[b].phase++;
	p[b].inherited = 0;
	p[b].as[0] = ABSENT;
	p[b].as[1] = ABSENT;
	p[b].as[2] = ABSENT;
	durable()
}

inline frozen(b, i) {
	disk[i].promised = b;
	p[b].as[i] = KIND(i);
	p[b].found = p[b].found || disk[i].has;
	p[b].inherited = (disk[i].accepted > p[b].inherited -> disk[i].accepted : p[b].inherited)
}

inline accept(b, i) {
	disk[i].promised = b;
	disk[i].accepted = b
}

#define AWAITED(b, i) (disk[i].promised <= b && p[b].as[i] == ABSENT && !QUORUM(b))
#define ORDERS(b, i) \
	:: d_step { p[b].phase >= FREEZING && disk[i].promised < b -> disk[i].promised = b } \
	:: d_step { p[b].phase == FREEZING && AWAITED(b, i) -> frozen(b, i) } \
	:: d_step { p[b].phase >= ACCEPTING && disk[i].promised <= b -> accept(b, i) } \
	:: d_step { p[b].phase == ACCEPTING && AWAITED(b, i) -> accept(b, i); p[b].as[i] = KIND(i) }

#ifdef NO_MEMORY_ONLY
#define STORED true
#else
#define STORED false
#endif
/* The question covers all the time since the run that the epoch names, and not just the last reboot. */
#ifdef NO_WHOLE_QUESTION
#define ON_REBOOT(i) restored = restored && i != IMAGED
#else
#define ON_REBOOT(i) skip
#endif
#define AT_START(i) (disk[i].word -> HEIR : OTHER)

proctype host(byte i) {
end:	do
	:: d_step { WRITES > 0 && READABLE(i) && disk[i].promised == 0 -> disk[i].has = true; shown = shown | 1 << i; durable() }
	ORDERS(1, i)
	ORDERS(2, i)
	/* A crash, a reboot, and the keeper's word. */
	:: d_step { standing[i] == NAMED -> standing[i] = HEIR }
	:: d_step { standing[i] = AT_START(i); ON_REBOOT(i) }
	:: d_step { standing[i] == OTHER && !(i == IMAGED && restored) -> standing[i] = HEIR; disk[i].word = STORED }
	:: d_step { i == IMAGED && !imaged && !emptied -> copy(image, disk[i]); imaged = true }
	:: d_step { i == IMAGED && imaged -> copy(disk[i], image); standing[i] = AT_START(i); restored = true }
	:: d_step { !imaged -> copy(disk[i], image); disk[i].blank = true; standing[i] = OTHER; emptied = true }
	od
}

proctype proposer(byte b) {
end:	do
	:: d_step { p[b].phase == IDLE && b <= BALLOTS -> advance(b) }
	:: d_step { p[b].phase == FREEZING && QUORUM(b) ->
		p[b].value = (p[b].inherited > 0 -> p[p[b].inherited].value : b);
		p[b].found = p[b].found && p[b].value == b;
		advance(b) }
	:: d_step { p[b].phase == ACCEPTING && QUORUM(b) ->
#ifdef REBOOTS
		assert(ALL(b, ABSENT) == 0);
#endif
		assert(decided == 0 || decided == p[b].value); /* agreement */
		decided = p[b].value;
		advance(b) }
	od
}

init {
	atomic {
		disk[IMAGED].word = STORED; /* given before this epoch, as only the run that it names takes a write */
		run host(0);
		run host(1);
		run host(2);
		run proposer(1);
		run proposer(2)
	}
}
