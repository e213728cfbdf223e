/*
 * Several epochs of one partition in a small cooperative, whose hosts reboot, and whose disks are put back from images.
 *
 * A change of seats is one step here, as seats.pml has its messages. Its voters learn the next epoch at once, and an image
 * can make them forget it. Other hosts learn any later epoch at any time. A voter may also be cut off between its vote and
 * the news. IMAGED disks are imaged at any time, and put back at any reboots.
 *
 * The property is that a read has every acknowledged write. A search ends at the limit: a change that forgets something,
 * where every seat that knew has been put back. With -DNO_LIMIT it goes on, and one image must then lose nothing at all.
 *
 * By default a change without proof waits for every seat. -DNO_WAIT ends an epoch by Config.Quorum alone, as the product does
 * once the others have had time to answer. That outlasts one image. Among four hosts, two defeat it.
 * -DDEVICES lets a majority of disks go on if the devices that they know of find none of their writes missing. That fails by
 * one image with -DDEVICE_IMAGED, which puts the device back with host 0, and with -DNEW_DEVICE, whose admission only the
 * seats that take its writes have heard of. -DSTUCK asserts that no write follows a general reboot, which Spin must refute.
 */
#ifndef N
#define N 3
#endif
#ifndef IMAGED
#define IMAGED 1 /* the hosts are alike, so the first stand for all */
#endif
#ifndef EPOCHS
#define EPOCHS 3
#endif
#define WRITES 2
#define ALL ((1 << N) - 1)
#define IN(i, set) (((set) >> (i)) & 1)
#define COUNT(set) (IN(0, set) + IN(1, set) + IN(2, set) + IN(3, set) + IN(4, set))
#define SEATS COUNT(epoch[e].seats)
#define MAJORITY (SEATS / 2 + 1)

typedef Epoch { byte number; byte seats };
Epoch epoch[EPOCHS];
byte epochs = 1;

typedef Disk {
	byte at;    /* its epoch */
	byte has;   /* a set of writes */
	byte voted; /* the epoch that it has voted for without hearing more, or 0 */
	bool knowsNewcomer
};
Disk disk[N];
Disk image[IMAGED];
byte imaged;
byte named[N]; /* the epochs that name the host's present run */
byte acknowledged, written;
byte noted[2], notedImage; /* the writes that each device remembers; the second is the new one */
bool afterReboots;

hidden byte i, e, live, merged, votes, anywhere, known, heard;
byte q, seats, who; /* the choices of a step */

inline copy(to, from) { to.at = from.at; to.has = from.has; to.voted = from.voted; to.knowsNewcomer = from.knowsNewcomer }

/* Finds the epoch of the hosts in q, or EPOCHS if they differ or lack seats. */
inline examine() {
	e = EPOCHS; live = 0; merged = 0; votes = 0; known = 0;
	for (i : 0 .. N - 1) { if :: IN(i, q) -> e = disk[i].at :: else fi };
	for (i : 0 .. N - 1) {
		if
		:: IN(i, q) && e < EPOCHS && (disk[i].at != e || !IN(i, epoch[e].seats)) -> e = EPOCHS
		:: IN(i, q) && e < EPOCHS && disk[i].at == e && IN(i, epoch[e].seats) ->
			live = live | IN(e, named[i]) << i;
			merged = merged | disk[i].has;
			votes = votes | (disk[i].voted > 0) << i;
			known = known | disk[i].knowsNewcomer
		:: else
		fi
	}
}

inline request(writes) {
	examine();
	if
	:: e < EPOCHS && COUNT(q) >= MAJORITY && live == q && votes == 0 ->
		assert((acknowledged & ~merged) == 0);
		if
		:: writes && written < WRITES ->
#ifdef STUCK
			assert(!afterReboots);
#endif
			for (i : 0 .. N - 1) {
				if
				:: IN(i, q) -> disk[i].has = disk[i].has | 1 << written; disk[i].knowsNewcomer = disk[i].knowsNewcomer || who
				:: else
				fi
			};
			acknowledged = acknowledged | 1 << written;
#ifdef DEVICES
			noted[who] = noted[who] | 1 << written;
#endif
			written++
		:: else
		fi
	:: else
	fi
}

#define PROVEN (2 * COUNT(live) >= SEATS)
#define QUORUM(set) (COUNT(live & (set)) >= MAJORITY || (set) == epoch[e].seats || COUNT(set) >= SEATS - MAJORITY + 2)
#define FREE QUORUM(q & ~votes) /* otherwise the change takes up a vote, which is like hearing of that epoch */
#if defined(DEVICES)
#define MAY_END (votes == 0 && COUNT(q) >= MAJORITY && ((noted[0] | (known -> noted[1] : 0)) & ~merged) == 0)
#elif defined(NO_WAIT)
#define MAY_END FREE
#else
#define MAY_END (FREE && (PROVEN || q == epoch[e].seats && heard))
#endif

/* The voter `who`, unless that is N, does not hear the result. */
inline change() {
	examine();
	/* Hosts that a vote names are asked too, and end the attempt if they know of a later epoch. */
	heard = true; anywhere = 0;
	for (i : 0 .. N * N - 1) {
		if
		:: e < EPOCHS && IN(i / N, votes) && IN(i % N, epoch[disk[i / N].voted].seats) &&
		   epoch[disk[i % N].at].number > epoch[e].number -> heard = false
		:: else
		fi
	};
	if
	:: e < EPOCHS && epochs < EPOCHS && COUNT(seats) >= 3 && MAY_END ->
#ifndef NO_LIMIT
		/* If this change forgets anything, then so has every seat, and every host that a vote names. */
		for (i : 0 .. N - 1) { anywhere = anywhere | (epoch[disk[i].at].number > epoch[e].number) << i };
		known = !PROVEN && ((acknowledged & ~merged) != 0 || anywhere != 0 || epoch[epochs - 1].number > epoch[e].number);
		for (i : 0 .. N - 1) {
			assert(!known || !IN(i, epoch[e].seats) || !IN(i, anywhere) && (disk[i].at != e || (disk[i].has & ~merged) == 0));
			assert(!known || !IN(i, votes) || (epoch[disk[i].voted].seats & anywhere) == 0)
		};
#else
		known = false;
#endif
		afterReboots = afterReboots || live == 0;
		epoch[epochs].number = epoch[e].number + 1; epoch[epochs].seats = seats;
		for (i : 0 .. N - 1) {
			if
			:: i == who && IN(i, q) && !IN(i, seats) -> disk[i].voted = epochs
			:: (IN(i, seats) || i != who && IN(i, q)) && epoch[disk[i].at].number <= epoch[e].number ->
				disk[i].at = epochs; disk[i].voted = 0;
				disk[i].has = (IN(i, seats) -> merged : 0);
				named[i] = named[i] | IN(i, seats) << epochs
			:: else
			fi
		};
		epochs = (known -> 0 : epochs + 1) /* none ends the search */
	:: else
	fi
}

inline putBack(h) {
	copy(disk[h], image[h]); named[h] = 0;
#ifdef DEVICE_IMAGED
	noted[0] = notedImage
#endif
}

active proctype world() {
	d_step {
		epoch[0].number = 1; epoch[0].seats = ALL;
		for (i : 0 .. N - 1) { named[i] = 1 }
	};
end:	do
	:: atomic {
		epochs > 0;
		if
		:: select(q : 3 .. ALL); skip; if :: d_step { request(true) } :: d_step { request(false) } fi
#ifdef NEW_DEVICE
		:: select(q : 3 .. ALL); who = 1; d_step { request(true) }
#endif
		:: select(q : 3 .. ALL); select(seats : 7 .. ALL); select(who : 0 .. N); skip; d_step { change() }
		:: select(q : 0 .. N - 1); select(seats : 1 .. EPOCHS - 1); skip;
			d_step {
				if
				:: seats < epochs && epoch[seats].number > epoch[disk[q].at].number && !IN(q, epoch[seats].seats) ->
					disk[q].at = seats; disk[q].voted = 0; disk[q].has = 0
				:: else
				fi
			}
		:: select(q : 0 .. N - 1); skip; named[q] = 0
		:: select(q : 0 .. IMAGED - 1); skip;
			d_step {
				if
				:: IN(q, imaged) -> putBack(q)
				:: else -> copy(image[q], disk[q]); imaged = imaged | 1 << q; notedImage = noted[0]
				fi
			}
		fi;
		q = 0; seats = 0; who = 0
	}
	od
}
