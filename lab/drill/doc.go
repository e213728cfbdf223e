// Package drill does one kind of harm to a cooperative of real nodes, and measures its repair.
//
// Play small-dark-home.json, unless another workload is named. The first four drills are played twice: with one
// member's private backups, and with shared buckets.
//
//	Drill           The harm, and what is expected
//	loss            The fullest home dies. At most 1.1 bytes sent for each lost, spread evenly, using 70% of the
//	                uplinks
//	household       The same, beside a TCP upload. The upload keeps 80% of its rate, and is delayed by 30 ms at most
//	return          The home returns during the repair. Nothing stays moved
//	second          Another home dies during the repair. Nothing is lost
//	naps            Naps of up to 36 hours, then a week's partition. Nothing is copied for a nap, and the minority
//	                judges nobody
//	scrub           Damaged files; add --set timers.scrub=60s. Right answers, and every file restored
//	retire, grow    A laptop leaves; a home joins. Three homes throughout, and little needless copying
//	collect         Objects are deleted. Their space comes back, but only after 30 generations. --set
//	                timers.generation=8s makes that four minutes.
//	habits          Play habits.json. Ten nights of the same habits. Copies move only by day, from the seventh
//	                night, and at most one of each; three homes every evening
//	tight           Play nearly-full.json. Writes and a lost home, on full disks. Spare copies give way
//	restore, album  Play restore.json. 30% or half of the lids close. restic restores 1 GB whole; rclone fetches
//	                what is awake without waiting for the rest
//	full, crowd     For full, play full-disks.json. A cold start, or many writers, on emulated spinning disks. full
//	                expects under 60 MB a host, and needs 17 GB. Both need FUSE, losetup and mkfs.ext4 1.47.
package drill
