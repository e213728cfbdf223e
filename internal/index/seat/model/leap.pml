/*
 * Several epochs of one partition whose hosts reboot, and whose disks are put back from images. Epochs may fork.
 *
 * A change of seats is one step here, as seats.pml has its messages. Its voters learn the next epoch at once, and an image
 * can make them forget it. Other hosts learn any later epoch of any branch, at any time. One device stands for all of an
 * owner's, as each must confirm. One leap is open at a time.
 *
 * The property is that a read has every acknowledged write. With three hosts, one disk is imaged at any time and put
 * back at any reboots. With four, two are, and a search ends at the limit: a change in which every seat answers, and two
 * have been put back. Each -DNO_... switch removes one rule. model_test.go has those that are seen to break the property.
 * -DSTUCK asserts that no write follows a leap. Spin must refute that, or leaps would be of no use.
 */
#ifndef N
#define N 3
#endif
#ifndef EPOCHS
#define EPOCHS 4
#endif
#define IMAGED (N - 2) /* the hosts are alike, so the first stand for all */
#define WRITES 2
#define ALL ((1 << N) - 1)
#define IN(i, set) (((set) >> (i)) & 1)
#define COUNT(set) (IN(0, set) + IN(1, set) + IN(2, set) + IN(3, set))
#define MAJORITY(e) (COUNT(epoch[e].seats) / 2 + 1)

typedef Epoch {
	byte number;
	byte seats;
	byte start;   /* a set of writes */
	byte last;    /* the number of the latest leap before it */
	byte since;   /* the number of the epoch that the open leap ended, or 0 */
	byte awaited; /* a set of hosts */
	byte heard;
	bool confirmed;
	bool lacks    /* what the device will find when it compares its book with the open leap */
};
Epoch epoch[EPOCHS];
byte epochs = 1;

typedef Disk {
	byte at; /* its epoch */
	byte has;
	bool sure;
	bool testifies; /* it has records from before the open leap */
	byte names      /* the seats of a later epoch that it knew then */
};
Disk disk[N];
Disk image[IMAGED];
byte imaged, restored;
byte named[N]; /* the epochs that name the host's present run */

/* The device's book, which it syncs. */
byte bookEpoch, promised;
byte bookAcks[N];
byte acknowledged, written;

hidden byte i, e, n, live, sure, merged, gone, short_of, limit;
byte q, seats; /* the choices of a step */

inline copy(to, from) {
	to.at = from.at; to.has = from.has; to.sure = from.sure; to.testifies = from.testifies; to.names = from.names
}

inline learn(h, next) {
	if
	:: epoch[next].since > 0 && epoch[disk[h].at].last != epoch[next].last &&
	   epoch[disk[h].at].number + IN(h, epoch[next].awaited) > epoch[next].since ->
		disk[h].testifies = IN(h, epoch[disk[h].at].seats) && disk[h].sure;
		disk[h].names = (epoch[disk[h].at].number > epoch[next].since -> epoch[disk[h].at].seats : 0)
	:: else
	fi;
	if
	:: epoch[next].since == 0 || IN(h, epoch[next].heard) -> disk[h].testifies = false; disk[h].names = 0
	:: else
	fi;
	disk[h].at = next;
	disk[h].sure = disk[h].has == epoch[next].start
}

/* Finds the epoch of the hosts in q, or EPOCHS if they differ or lack seats. */
inline examine() {
	e = EPOCHS; live = 0; sure = 0; merged = 0;
	for (i : 0 .. N - 1) { if :: IN(i, q) -> e = disk[i].at :: else fi };
	for (i : 0 .. N - 1) {
		if
		:: IN(i, q) && e < EPOCHS && (disk[i].at != e || !IN(i, epoch[e].seats)) -> e = EPOCHS
		:: IN(i, q) && e < EPOCHS && disk[i].at == e && IN(i, epoch[e].seats) ->
			live = live | IN(e, named[i]) << i;
			sure = sure | disk[i].sure << i;
			merged = merged | (disk[i].sure -> disk[i].has : 0)
		:: else
		fi
	}
}

#ifdef NO_GATE
#define OPEN(e) true
#else
#define OPEN(e) (epoch[e].since == 0 || epoch[e].confirmed)
#endif
#ifdef NO_PROMISE
#define USABLE(e) true
#else
#define USABLE(e) (epoch[e].last >= promised)
#endif
#define SERVES (e < EPOCHS && COUNT(q) >= MAJORITY(e) && live == q && sure == q && OPEN(e) && USABLE(e))

inline enter() {
	if
	:: bookEpoch < epoch[e].number -> bookEpoch = epoch[e].number; for (i : 0 .. N - 1) { bookAcks[i] = 0 }
	:: else
	fi
}

inline request(writes) {
	examine();
	if
	:: SERVES ->
		assert((acknowledged & ~merged) == 0);
		if
		:: writes && written < WRITES ->
#ifdef STUCK
			assert(epoch[e].since == 0);
#endif
			enter();
			for (i : 0 .. N - 1) {
				if
				:: IN(i, q) -> disk[i].has = disk[i].has | 1 << written; bookAcks[i] = bookAcks[i] | 1 << written
				:: else
				fi
			};
			acknowledged = acknowledged | 1 << written;
			written++
		:: else
		fi
	:: else
	fi
}

/* The device confirms the open leap of epoch n, and promises to use no branch without it. */
inline confirm() {
	if
	:: epoch[n].since > 0 && (promised == epoch[n].last || !epoch[n].lacks && bookEpoch <= epoch[n].since && USABLE(n)) ->
		epoch[n].confirmed = true;
		promised = epoch[n].last;
		if :: bookEpoch < promised -> bookEpoch = promised; for (i : 0 .. N - 1) { bookAcks[i] = 0 } :: else fi
	:: else
	fi
}

/* The proposer hears a host that knows of the open leap. */
inline hear(h) {
	if
	:: epoch[n].since > 0 && disk[h].at == e ->
#ifndef NO_IMPORT
		merged = merged | (disk[h].testifies && !epoch[e].confirmed -> disk[h].has : 0);
#endif
		epoch[n].heard = epoch[n].heard | 1 << h;
#ifndef NO_NAMES
		epoch[n].awaited = epoch[n].awaited | disk[h].names;
#endif
		epoch[n].awaited = epoch[n].awaited & ~epoch[n].heard
	:: else
	fi
}

#ifdef NO_LEAP
#define LEAP 1
#else
#define LEAP (2 * EPOCHS + n) /* the last term stands for the random one */
#endif

/* errand is a host to hear, or N to ask the device, or more for neither. */
inline change(errand) {
	examine();
	if
	:: e < EPOCHS && epochs < EPOCHS && sure != 0 && COUNT(seats) >= 2 &&
	   (COUNT(live) >= MAJORITY(e) || q == epoch[e].seats || epoch[e].since == 0 && COUNT(q) >= MAJORITY(e)) ->
		n = epochs;
		gone = (COUNT(live) >= MAJORITY(e) -> 0 : epoch[e].seats & ~q);
		limit = COUNT(live) < MAJORITY(e) && gone == 0 && COUNT(restored & q & ~live) >= 2;
		epoch[n].number = epoch[e].number + 1; epoch[n].last = epoch[e].last; epoch[n].since = epoch[e].since;
		epoch[n].awaited = epoch[e].awaited; epoch[n].heard = epoch[e].heard;
		epoch[n].confirmed = epoch[e].confirmed; epoch[n].lacks = epoch[e].lacks;
		if
		:: gone != 0 ->
			epoch[n].number = epoch[e].number + LEAP; epoch[n].last = epoch[n].number; epoch[n].since = epoch[e].number;
			epoch[n].awaited = gone;
			short_of = 0;
			for (i : 0 .. N - 1) { short_of = short_of + ((bookAcks[i] & ~(IN(i, sure) -> disk[i].has : 0)) != 0) };
#ifndef NO_BOOK
			epoch[n].lacks = bookEpoch == epoch[e].number && short_of >= MAJORITY(e)
#endif
		:: gone == 0 && errand < N -> hear(errand)
		:: gone == 0 && errand == N -> confirm()
		:: else
		fi;
		if
		:: epoch[n].awaited == 0 -> epoch[n].since = 0; epoch[n].heard = 0; epoch[n].confirmed = false; epoch[n].lacks = false
		:: else
		fi;
		epoch[n].start = merged;
		epoch[n].seats = seats & ~epoch[n].awaited;
		for (i : 0 .. N - 1) {
			if
			:: IN(i, seats) && (disk[i].at != e || disk[i].testifies && !IN(i, epoch[e].heard)) ->
				/* It takes no records. Only a third seat may stay, as a sleeper. */
				if
				:: COUNT(epoch[e].seats) == 3 && seats == epoch[e].seats && gone == 0 && COUNT(q) == 2 ->
					named[i] = named[i] | IN(e, named[i]) << n
				:: else -> epoch[n].seats = epoch[n].seats & ~(1 << i)
				fi
			:: else ->
				if
				:: IN(i, epoch[n].seats) -> disk[i].has = merged; named[i] = named[i] | 1 << n; learn(i, n)
				:: else
				fi
			fi
		};
		for (i : 0 .. N - 1) { if :: IN(i, q) && disk[i].at == e -> learn(i, n) :: else fi };
		epochs++;
		if :: limit || COUNT(epoch[n].seats) < 2 -> epochs = 0 :: else fi /* which ends the search */
	:: else
	fi
}

#define LATER(h, c) (c < epochs && epoch[c].number > epoch[disk[h].at].number && epoch[c].last >= epoch[disk[h].at].last)

active proctype world() {
	d_step {
		epoch[0].number = 1; epoch[0].seats = ALL;
		for (i : 0 .. N - 1) { disk[i].sure = true; named[i] = 1 }
	};
end:	do
	:: atomic {
		epochs > 0;
		if
		:: select(q : 3 .. ALL); skip; if :: d_step { request(true) } :: d_step { request(false) } fi
		:: select(q : 3 .. ALL); select(seats : 3 .. ALL); skip;
			if :: d_step { change(0) } :: d_step { change(1) } :: d_step { change(2) } :: d_step { change(3) }
			   :: d_step { change(4) } fi
		:: select(q : 0 .. N - 1); select(seats : 1 .. EPOCHS - 1); skip;
			d_step { if :: LATER(q, seats) -> learn(q, seats) :: else fi }
		:: select(q : 0 .. N - 1); skip; named[q] = 0
		:: select(q : 0 .. IMAGED - 1); skip;
			d_step {
				if
				:: IN(q, imaged) -> copy(disk[q], image[q]); named[q] = 0; restored = restored | 1 << q
				:: else -> copy(image[q], disk[q]); imaged = imaged | 1 << q
				fi
			}
		fi;
		q = 0; seats = 0
	}
	od
}
