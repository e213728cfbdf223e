/*
 * One epoch of three seats whose hosts stop, crash and reboot, with the notes and wills of package lineage.
 * Messages behave as in seats.pml, and the properties are its agreement and durability.
 *
 * Either one host's disk is imaged at any time and put back at any reboots, or any disks are emptied and know it.
 * An executor may have forgotten any grant, so every run inherits the will that its file holds.
 * Each -DNO_... switch removes one rule, and must break a property.
 * -DREBOOTS asserts that two seats which have both rebooted never decide. Spin must refute that, or wills would be of no use.
 */
#define N 3
#ifndef BALLOTS
#define BALLOTS 2
#endif
#ifndef WRITES
#define WRITES 1
#endif
#define NOBODY N
#define IMAGED 0 /* the hosts are alike, so one stands for all */

typedef Disk {
	bool has; /* the write */
	bool blank;
	byte promised;
	byte accepted;
	byte executor = NOBODY /* of a will that lists the run which the epoch names */
};
Disk disk[N];
Disk image;
bool imaged, emptied;

#define NAMED 0 /* the run that the epoch names */
#define HEIR 1  /* that run is in its lineage */
#define OTHER 2
byte standing[N];
byte shown; /* the seats that have vouched for the write */

/* How a seat counted when it answered. A value below N is the executor through whom it did. */
#define ABSENT 3
#define LIVE 4
#define DISK 5
#define BLANK 6
#define KIND(i) (disk[i].blank -> BLANK : (standing[i] != OTHER -> LIVE : (disk[i].executor == NOBODY -> DISK : disk[i].executor)))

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
#ifdef NO_EXECUTOR
#define SURE(b, i, other) (p[b].as[i] == LIVE || p[b].as[i] < N)
#else
#define SURE(b, i, other) (p[b].as[i] == LIVE || p[b].as[i] == other)
#endif
#define PAIR(b, i, other) (SURE(b, i, other) && SURE(b, other, i))
#define QUORUM(b) (PAIR(b, 0, 1) || PAIR(b, 0, 2) || PAIR(b, 1, 2) || ALL(b, ABSENT) == 0 && ALL(b, BLANK) <= 1)
#define READABLE(i) (standing[i] == NAMED && !disk[i].blank && disk[i].accepted == 0)

inline copy(to, from) {
	to.has = from.has;
	to.blank = from.blank;
	to.promised = from.promised;
	to.accepted = from.accepted;
	to.executor = from.executor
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

/* A run that has inherited a will can pass it on only through the same executor, which is to leave it in the file. */
#ifdef NO_SAME_EXECUTOR
#define MAY_BEQUEATH(i) (standing[i] != OTHER || disk[i].executor != NOBODY)
#else
#define MAY_BEQUEATH(i) (standing[i] != OTHER)
#endif
#ifdef NO_NOTE_WITHDRAWN
#define AFTER_WILL(i) (standing[i] == OTHER -> OTHER : HEIR)
#else
#define AFTER_WILL(i) OTHER
#endif

proctype host(byte i) {
end:	do
	:: d_step { WRITES > 0 && READABLE(i) && disk[i].promised == 0 -> disk[i].has = true; shown = shown | 1 << i; durable() }
	ORDERS(1, i)
	ORDERS(2, i)
	/* A crash, a power cut, and a clean stop with either executor. */
	:: d_step { standing[i] == NAMED -> standing[i] = HEIR }
	:: d_step { standing[i] != OTHER -> standing[i] = OTHER }
	:: d_step { MAY_BEQUEATH(i) -> disk[i].executor = (i + 1) % N; standing[i] = AFTER_WILL(i) }
	:: d_step { MAY_BEQUEATH(i) -> disk[i].executor = (i + 2) % N; standing[i] = AFTER_WILL(i) }
	:: d_step { i == IMAGED && !imaged && !emptied -> copy(image, disk[i]); imaged = true }
	:: d_step { i == IMAGED && imaged -> copy(disk[i], image); standing[i] = OTHER }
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
		assert(ALL(b, LIVE) > 0 || ALL(b, ABSENT) == 0);
#endif
		assert(decided == 0 || decided == p[b].value); /* agreement */
		decided = p[b].value;
		advance(b) }
	od
}

init {
	atomic {
		run host(0);
		run host(1);
		run host(2);
		run proposer(1);
		run proposer(2)
	}
}
