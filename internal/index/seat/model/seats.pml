/*
 * One epoch of one partition, from serving to decided, as package seat ends it.
 *
 * One write stands for all. The next epoch starts with that write on every seat, which is a case of
 * this model's start, so the properties carry over to any number of epochs.
 *
 * Messages may be lost, late or repeated: once an order has been sent, any seat may take it at any
 * later time, any number of times, and its answer may or may not count. Any seats may restart; an heir is
 * a seat that has not, but has stopped answering gateways. Either
 * one disk goes back in time unnoticed, or any number of disks are emptied or rot, and know it.
 *
 * Properties:
 *   agreement   at most one next epoch is decided
 *   durability  a write that a majority has shown, to its writer or to a reader, is in that epoch
 *   freshness   once it is decided, no majority of the old epoch answers reads
 *   -DPOWER_CUT asserts that no epoch is ever decided after every seat has restarted and a disk has gone
 *               bad. Spin must refute that, or a power cut would be a deadlock.
 * Each -DNO_... switch removes one rule, and must break a property.
 * Five seats are searched in two halves: -DBALLOTS=1, and -DWRITES=0. For larger epochs, TestQuorumsOverlap checks
 * the overlaps that these searches rest on.
 */
#ifndef N
#define N 3
#endif
#ifndef BALLOTS
#define BALLOTS 2
#endif
#ifndef WRITES
#define WRITES 1
#endif
#define MAJORITY (N / 2 + 1)
#ifdef NO_SPARE_DISK
#define DISKS MAJORITY
#else
#define DISKS (N - MAJORITY + 2)
#endif

/*
 * A seat is a set of flags. The seats are sorted after each step, as their order means nothing, and that
 * is what lets the search of five seats finish.
 */
#define HAS 1        /* the write */
#define SHOWN 2      /* it has vouched for the write */
#define MERGED 4     /* its records changed after its freeze */
#define RESTARTED 8
#define OLD 16       /* its disk has gone back */
#define BLANK 32
#define PROMISED(b) (32 << (b))  /* a ballot b is 1 or 2 */
#define ACCEPTED(b) (128 << (b))
#define COUNTED(b) (512 << (b))  /* in b's current phase */
#define PROMISES (PROMISED(1) | PROMISED(2))
#define ACCEPTS (ACCEPTED(1) | ACCEPTED(2))
short seat[5];

#define ANY(i, flags) ((seat[i] & (flags)) != 0)
#define SET(i, flags) seat[i] = seat[i] | (flags)
#define CLEAR(i, flags) seat[i] = seat[i] & ~(flags)
#define COUNT(flags) (ANY(0, flags) + ANY(1, flags) + ANY(2, flags) + ANY(3, flags) + ANY(4, flags))

#ifdef NO_BOOT
#define LIVE(i) true
#else
#define LIVE(i) (!ANY(i, RESTARTED))
#endif
#ifdef NO_ACCEPT_STOPS_READS
#define READABLE(i) (i < N && LIVE(i) && !ANY(i, MERGED))
#else
#define READABLE(i) (i < N && LIVE(i) && !ANY(i, MERGED | ACCEPTS))
#endif
#ifdef NO_FREEZE
#define WRITABLE(i) READABLE(i)
#else
#define WRITABLE(i) (READABLE(i) && !ANY(i, PROMISES))
#endif
#ifdef NO_MERGED
#define ON_MERGE 0
#else
#define ON_MERGE MERGED
#endif

#define IDLE 0
#define FREEZING 1
#define ACCEPTING 2
typedef Proposer {
	byte phase;
	byte live;      /* how many of the counted answers came from live seats */
	bool usedBlank;
	byte inherited; /* the highest ballot that a promise had accepted */
	bool found;     /* the merged records hold the write */
	byte value      /* named by the ballot that first proposed it */
};
Proposer p[3];
byte decided;

#ifdef NO_KEPT_MAJORITY
#define KEPT(b) true
#else
#define KEPT(b) (COUNT(COUNTED(b)) - p[b].usedBlank >= MAJORITY)
#endif
#define QUORUM(b) (p[b].live >= MAJORITY || COUNT(COUNTED(b)) >= DISKS && KEPT(b))
#ifdef NO_ONE_BLANK
#define COUNTS(b, i) (!ANY(i, COUNTED(b)))
#else
#define COUNTS(b, i) (!ANY(i, COUNTED(b)) && !(ANY(i, BLANK) && p[b].usedBlank))
#endif
#ifdef POWER_CUT
#define MAY_START (COUNT(RESTARTED) == N && COUNT(OLD | BLANK) > 0)
#define MAY_DECIDE false
#else
#define MAY_START true
#define MAY_DECIDE true
#endif
#ifdef NO_INHERIT
#define INHERITED(b) 0
#else
#define INHERITED(b) p[b].inherited
#endif

hidden byte j, k;
hidden short swap;

inline settle() {
	for (j : 1 .. N - 1) {
		for (k : 0 .. N - 1 - j) {
			if
			:: seat[k] > seat[k + 1] -> swap = seat[k]; seat[k] = seat[k + 1]; seat[k + 1] = swap
			:: else
			fi
		}
	};
	/* durability */
	assert(decided == 0 || COUNT(SHOWN) < MAJORITY || p[decided].found);
	/* freshness */
	assert(decided == 0 || READABLE(0) + READABLE(1) + READABLE(2) + READABLE(3) + READABLE(4) < MAJORITY)
}

inline count(b, i) {
	SET(i, COUNTED(b));
	p[b].live = p[b].live + LIVE(i);
	p[b].usedBlank = p[b].usedBlank || ANY(i, BLANK)
}

inline advance(b) {
	p[b].phase++;
	p[b].live = 0;
	p[b].usedBlank = false;
	p[b].inherited = 0;
	for (j : 0 .. N - 1) { CLEAR(j, COUNTED(b)) };
	settle()
}

#define MAY_TAKE(b, i) (b == 2 || !ANY(i, PROMISED(2)))

inline promise(b, i) {
	CLEAR(i, PROMISES);
	SET(i, PROMISED(b))
}

inline accept(b, i) {
	promise(b, i);
	CLEAR(i, ACCEPTS | MERGED);
	SET(i, ACCEPTED(b))
}

inline frozen(b, i) {
	promise(b, i);
	count(b, i);
	p[b].found = p[b].found || ANY(i, HAS);
	p[b].inherited = (ANY(i, ACCEPTED(2)) -> 2 : (ANY(i, ACCEPTED(1)) && p[b].inherited == 0 -> 1 : p[b].inherited))
}

/* Each order is taken either with its answer lost, or with it counted. */
#define ORDERS(b, i) \
	:: d_step { p[b].phase >= FREEZING && MAY_TAKE(b, i) && !ANY(i, PROMISED(b)) -> promise(b, i); settle() } \
	:: d_step { p[b].phase == FREEZING && MAY_TAKE(b, i) && COUNTS(b, i) && !QUORUM(b) -> frozen(b, i); settle() } \
	:: d_step { p[b].phase >= ACCEPTING && MAY_TAKE(b, i) && !ANY(i, ACCEPTED(b)) -> accept(b, i); settle() } \
	:: d_step { p[b].phase == ACCEPTING && MAY_TAKE(b, i) && COUNTS(b, i) && !QUORUM(b) -> accept(b, i); count(b, i); settle() }

#define MAY_AGE(i) (ANY(i, RESTARTED) && COUNT(BLANK) == 0 && COUNT(OLD) == ANY(i, OLD))

/* One process for each place in the sorted list. */
proctype place(byte i) {
end:	do
	:: d_step { WRITES > 0 && WRITABLE(i) && !ANY(i, HAS) -> SET(i, HAS); settle() }
	:: d_step { READABLE(i) && ANY(i, HAS) && !ANY(i, SHOWN) -> SET(i, SHOWN); settle() }
	/* A frozen seat copies the write from another. Giving it to a seat that answers no reads could only help. */
	:: d_step { READABLE(i) && ANY(i, PROMISES) && COUNT(HAS) > 0 && !ANY(i, HAS) -> SET(i, HAS | ON_MERGE); settle() }
	ORDERS(1, i)
	ORDERS(2, i)
	:: d_step { !ANY(i, RESTARTED) -> SET(i, RESTARTED); CLEAR(i, MERGED); settle() }
	:: d_step { MAY_AGE(i) -> SET(i, OLD); CLEAR(i, ACCEPTS); settle() }
	:: d_step { MAY_AGE(i) -> SET(i, OLD); CLEAR(i, HAS | PROMISES | ACCEPTS); settle() }
	:: d_step { ANY(i, RESTARTED) && COUNT(OLD) == 0 -> SET(i, BLANK); CLEAR(i, HAS | PROMISES | ACCEPTS); settle() }
	/* Rot takes records from a running seat. It keeps its promises, knows of the loss, and is no longer live. */
	:: d_step { COUNT(OLD) == 0 -> SET(i, RESTARTED | BLANK); CLEAR(i, HAS | MERGED); settle() }
	od
}

proctype proposer(byte b) {
end:	do
	:: d_step { p[b].phase == IDLE && b <= BALLOTS && MAY_START -> advance(b) }
	:: d_step { p[b].phase == FREEZING && QUORUM(b) ->
		p[b].value = (INHERITED(b) > 0 -> p[INHERITED(b)].value : b);
		p[b].found = p[b].found && p[b].value == b;
		advance(b) }
	:: d_step { p[b].phase == ACCEPTING && QUORUM(b) ->
		assert(MAY_DECIDE);
		assert(decided == 0 || decided == p[b].value); /* agreement */
		decided = p[b].value;
		advance(b) }
	od
}

init {
	atomic {
		for (j : 0 .. N - 1) { run place(j) };
		run proposer(1);
		run proposer(2)
	}
}
