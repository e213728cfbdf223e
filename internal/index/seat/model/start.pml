/*
 * Several epochs of three seats among four hosts, each of which begins from one exact state, as in start.go.
 *
 * A copy is a set of writes. A write is sent in one epoch, to any of the seats that serve. The end of an epoch is one
 * step, whose Paxos seats.pml checks. Its start is the merge of any quorum. Each next seat is given that, or the merge
 * of another quorum, as after a duel of ballots. It may then copy a straggling write, and may restart before it hears.
 * The third may be a sleeper, which is given nothing. One disk may go back to before or after it was given the records.
 * Being given them leaves a mark on the disk, and so does having the start when an epoch begins.
 *
 * Properties:
 *   durability  each epoch's start has every write that a majority has shown
 *   exactness   once a majority has served without an earlier write, no seat that serves ever holds it
 *   progress    every quorum has records to start from
 * Each -DNO_... switch removes one rule, and must break a property.
 */
#define HOSTS 4
#ifndef EPOCHS
#define EPOCHS 3
#endif
#define WRITES 2
#define NOBODY HOSTS

byte has[HOSTS];
#define out 3       /* the host that has no seat; hosts change places, as they are alike */
byte imaged;        /* the seat whose disk may go back */
byte before;        /* what it had before the epoch's records were given out */
byte sleeper = NOBODY, old = NOBODY;
byte diverged, late;  /* sets of hosts */
byte foreign;       /* the set of seats whose disks have no mark */
bool restored, markedBefore, outMatched = true;
byte epochs, start;
byte fresh = 1;     /* the write that may be sent now, as a bit */
byte sent;          /* the writes of this epoch and earlier ones */
byte earlier;       /* those of earlier ones */
byte acknowledged, excluded;

#define BIT(i) (1 << (i))
#define SEATS (15 & ~BIT(out))
#define IN(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3))
#define MERGE(set) (IN(set, 0) * has[0] | IN(set, 1) * has[1] | IN(set, 2) * has[2] | IN(set, 3) * has[3])
#define HOLDERS(w) (((has[0] & (w)) != 0) | ((has[1] & (w)) != 0) << 1 | ((has[2] & (w)) != 0) << 2 | ((has[3] & (w)) != 0) << 3)

#define SURE (SEATS & ~diverged)
#ifdef NO_UNSURE_IS_SILENT
#define SERVING (SEATS & ~late & ~BIT(old))
#else
#define SERVING (SURE & ~late & ~BIT(old))
#endif
#ifdef NO_COPY_FROM_SURE
#define SOURCES SEATS
#else
#define SOURCES SURE
#endif
#define UNEVEN (diverged & ~late & ~BIT(sleeper))
#ifdef NO_LATE_IS_NO_PROOF
#define VOID (COUNT(diverged) > 1)
#define GIVEN (SURE | diverged & ~BIT(sleeper))
#else
#define VOID (COUNT(diverged & ~late) > 1)
#define GIVEN (SURE | UNEVEN)
#endif
#ifdef NO_MARK
#define RESTARTED(q) ((q) & ~BIT(sleeper))
#else
#define RESTARTED(q) ((q) & ~BIT(sleeper) & ~foreign)
#endif
#ifdef NO_MERGE_OF_SURE
#define SOUND(q) (q)
#elif defined(NO_VOID)
#define SOUND(q) ((q) & SURE)
#else
#define SOUND(q) (((q) & SURE) != 0 && !VOID -> (q) & SURE : (((q) & GIVEN) != 0 -> (q) & GIVEN : RESTARTED(q)))
#endif

/* Two seats whose disks have not gone back, or all three. */
#define QUORUM(without) (SEATS & ~BIT(without))
#define COUNTS(without) (without == out || old == NOBODY || old == without)

/* An in-sync seat merges what it is given. Any other host mirrors it. */
#ifdef NO_MIRROR
#define KEPT(i) has[i]
#else
#define KEPT(i) (IN(wasSure, i) * has[i])
#endif

hidden byte j;

inline observe() {
	for (j : 0 .. WRITES - 1) {
		acknowledged = acknowledged | (COUNT(HOLDERS(BIT(j)) & SERVING) >= 2 -> BIT(j) : 0)
	};
	excluded = excluded | (COUNT(SERVING) >= 2 -> earlier & ~start : 0);
	assert((MERGE(SERVING) & excluded) == 0) /* exactness */
}

inline pick(into) {
	if :: into = 0 :: into = 1 :: into = 2 :: into = 3 fi
}

inline exchange(a, b) {
	k = has[a]; has[a] = has[b]; has[b] = k;
	wasSure = (IN(wasSure, a) == IN(wasSure, b) -> wasSure : wasSure ^ (BIT(a) | BIT(b)));
	marked = (IN(marked, a) == IN(marked, b) -> marked : marked ^ (BIT(a) | BIT(b)))
}

active proctype partition() {
	byte i, k, chosen, rival, straggling, wasSure, marked;
end:	do
	:: atomic { pick(i); pick(k);
		if
		:: IN(SERVING, i) && fresh < BIT(WRITES) -> has[i] = has[i] | fresh; sent = sent | fresh
		:: (sent & fresh) != 0 -> fresh = fresh << 1
		:: IN(SOURCES, k) -> has[i] = has[i] | has[k]
		:: !restored && i == imaged -> restored = true; before = 0; markedBefore = false; imaged = 0; old = i; has[i] = (IN(diverged, i) -> has[i] : start)
		:: !restored && i == imaged && epochs > 0 ->
			restored = true; old = i; has[i] = before; before = 0; imaged = 0;
			late = late | BIT(i); diverged = diverged & ~BIT(i) | (has[i] != start) << i;
			foreign = (has[i] != start && !markedBefore) << i; markedBefore = false
		:: else
		fi;
		observe(); i = 0; k = 0 }
	/* The steps of a change are apart only so that the search can merge equal states. */
	:: atomic { epochs < EPOCHS ->
		pick(i);
		i = (COUNTS(i) -> i : out);
		assert(SOUND(QUORUM(i)) != 0); /* progress */
		chosen = MERGE(SOUND(QUORUM(i)));
		assert((acknowledged & ~chosen) == 0); /* durability */
		pick(i);
		rival = (COUNTS(i) -> MERGE(SOUND(QUORUM(i))) : chosen);
		straggling = MERGE(SOURCES);
		wasSure = SURE; marked = SURE | outMatched << out; outMatched = false;
		start = chosen; chosen = 0; i = 0; diverged = 0; late = 0; old = NOBODY; sleeper = NOBODY; foreign = 0;
		before = 0; markedBefore = false; imaged = 0 };
		atomic {
			pick(i);
			if
			:: exchange(i, out)
			:: i != out -> exchange(i, 2); sleeper = 2
			fi;
			if
			:: !restored -> if :: imaged = 0 :: imaged = 1 :: imaged = 2 fi; before = has[imaged];
				markedBefore = IN(marked, imaged)
			:: else
			fi;
			i = 0; k = 0; marked = 0 };
		do
		:: atomic { i < HOSTS ->
			if
			:: i == out
			:: else ->
				if
				:: i == sleeper
				:: else ->
					k = KEPT(i);
					if :: has[i] = k | start :: has[i] = k | rival :: has[i] = k | start | straggling fi
				fi;
				diverged = diverged | (has[i] != start) << i;
				if :: late = late | BIT(i) :: true fi
			fi;
			wasSure = wasSure & ~BIT(i); k = 0; i++ }
		:: else -> break
		od;
		atomic {
			epochs++; earlier = sent; outMatched = (has[out] == start || has[out] == 0);
			fresh = ((sent & fresh) != 0 -> fresh << 1 : fresh);
			i = 0; rival = 0; straggling = 0;
			observe() }
	od
}
