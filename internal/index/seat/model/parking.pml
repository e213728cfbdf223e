/*
 * An epoch of three seats that is parked, and the start of the next morning. seats.pml covers the disks that
 * restart or go back in time, and the restart voters' own vote, which is that of an epoch whose seats have all restarted.
 *
 * A copy is a set of two writes, and is its own digest. Either write may be acknowledged or not. The proposers
 * may lie: they name any digest at all. Hosts copy from each other at any time, in either direction.
 *
 * Properties:
 *   agreement   at most one next epoch is decided
 *   durability  the parked digest, and so the morning's epoch, has every acknowledged write
 *   parked replica     once the parked epoch is decided, some host holds exactly its records
 * Each -DNO_... switch removes one rule, and must break a property.
 */
#define N 3
#define WARDEN 3      /* a host with no seat in the old epoch */
#define ORDINARY 4    /* a value that parks nothing; the others are digests */
#define NONE 5

byte copy[N + 1];
byte took[N];         /* the writes that each seat has acknowledged */
byte promised[N];
byte acceptedIn[N];
byte accepted[N] = NONE;
bool knows[N + 1];    /* of the parked epoch */
byte decided = NONE;

typedef Proposer { byte phase; byte counted; byte highest; byte value };
Proposer p[3];

#define TWO(bits) ((bits) == 3 || (bits) >= 5)
#define ACKED (took[0] & took[1] | took[0] & took[2] | took[1] & took[2])
#ifdef NO_PIN
#define PINNED(i) false
#else
#define PINNED(i) (knows[i] -> copy[i] == decided : (i < N -> accepted[i] == copy[i] : false))
#endif
#ifdef NO_MATCH
#define MATCHES(i, v) true
#else
#define MATCHES(i, v) (v == ORDINARY || v == copy[i] || v == accepted[i])
#endif
#ifdef NO_DIGEST
#define CARRIES(i) true
#else
#define CARRIES(i) (copy[i] == decided)
#endif

inline check() {
	assert(decided >= ORDINARY || (decided & ACKED) == ACKED); /* durability */
	assert(decided >= ORDINARY || copy[0] == decided || copy[1] == decided || copy[2] == decided || copy[3] == decided) /* parked replica */
}

#define WRITE(i, w) :: d_step { i < N && promised[i % N] == 0 && !knows[i] && !(took[i % N] & w) -> took[i] = took[i] | w; copy[i] = copy[i] | w; check() }

/* A seat only merges. A host that knows the parked epoch may be made to mirror anything. */
#define COPY(i, records) \
	:: d_step { !PINNED(i) && !knows[i] && (copy[i] | records) != copy[i] -> copy[i] = copy[i] | records; check() } \
	:: d_step { !PINNED(i) && knows[i] && copy[i] != records -> copy[i] = records; check() }

#define BALLOT(i, b) \
	:: d_step { i < N && !knows[i] && p[b].phase == 1 && promised[i % N] <= b && !(p[b].counted & 1 << i) -> \
		promised[i] = b; p[b].counted = p[b].counted | 1 << i; \
		if :: acceptedIn[i] > p[b].highest -> p[b].highest = acceptedIn[i]; p[b].value = accepted[i] :: else fi } \
	:: d_step { i < N && !knows[i] && p[b].phase == 2 && promised[i % N] <= b && !(p[b].counted & 1 << i) && MATCHES(i % N, p[b].value) -> \
		promised[i] = b; acceptedIn[i] = b; accepted[i] = p[b].value; p[b].counted = p[b].counted | 1 << i }

proctype host(byte i) {
end:	do
	WRITE(i, 1)
	WRITE(i, 2)
	COPY(i, 0)
	COPY(i, 1)
	COPY(i, 2)
	BALLOT(i, 1)
	BALLOT(i, 2)
	:: d_step { decided < ORDINARY && !knows[i] -> knows[i] = true }
	/* The morning: a restart voter gives the next seats its own records. */
	:: d_step { i == WARDEN && knows[i] && CARRIES(i) -> assert((copy[i] & ACKED) == ACKED) }
	od
}

proctype proposer(byte b) {
	p[b].phase = 1;
end:	atomic { TWO(p[b].counted) ->
		if
		:: p[b].highest > 0
		:: else -> if :: p[b].value = 0 :: p[b].value = 1 :: p[b].value = 2 :: p[b].value = 3 :: p[b].value = ORDINARY fi
		fi;
		p[b].counted = 0; p[b].highest = 0; p[b].phase = 2 };
end2:	d_step { TWO(p[b].counted) ->
		assert(decided == NONE || decided == p[b].value); /* agreement */
		decided = p[b].value; p[b].phase = 3; p[b].counted = 0; check() }
}

init { atomic { run host(0); run host(1); run host(2); run host(WARDEN); run proposer(1); run proposer(2) } }
