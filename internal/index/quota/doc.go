// Package quota says how much of a host's index one owner may take.
//
// One member's records are limited to a bound. Objects are charged to the bucket's owner. Tombstones and kept items are
// charged to their writer, each in an account of their own.
//
// The limits rise in steps, so that whoever fills one step cannot stop the writes that repair the damage. Package host
// applies them, in quota.go and past.go. A write must pass both of its limits.
//
//	A write of                        Records must be within             The writer's kept items must be within
//	an object                         the bound, and the writer's        the bound
//	                                  tombstones within 1.5 bounds
//	a tombstone for a live record     2 bounds, with tombstones          any size
//	a tombstone that deletes nothing  the same, and the writer's         the bound
//	                                  tombstones within a quarter bound
//	a record that files or deletes    1.5 bounds                         3 bounds
//	versions
//	a changed policy                  2 bounds                           any size
//	an undo                           the limit of what it writes        any size, while undos have written under
//	                                                                     one bound from that device, and two from
//	                                                                     the member
//
// Three rules come on top:
//
//   - A record that is no larger than the one it replaces passes the limit on records, unless it is an object that
//     replaces a tombstone.
//   - For a tombstone that deletes nothing, the bound goes by the smallest seat's disk, if that is less. A seat must
//     copy all that the others take.
//   - A backup must still be able to lock. So each device may write a 32nd of the bound in each generation beyond the
//     limits on kept items and on tombstones that delete nothing. That ends at 4 bounds of kept items.
package quota
