Packages: mesh. Release: 0.4. Status: current.

# An invitation did not name the one open host

**Found by** a model tester of home networks.

**How it showed.** Of three homes, one forwarded its port by hand. An invitation from another named only that member's own closed endpoints, and the newcomer never found the mesh.

**Cause.** An invitation listed only peers that call themselves open. That takes knocks from two addresses that the node has never sent to, which cannot happen among three homes.

**Fix.** An invitation also names the configured peers that the inviter is linked to, and all its other neighbours if none is known to be open.

**Test.** `TestAnInvitationNamesThePeerThatThisNodeJoinedThrough`. It tests the new list, so it does not compile without the fix; it checks that the old list is empty.

**Cost.** Invitations are longer, and tell the newcomer more homes' addresses. The forwarded host still does not know that it is open, so it serves as nobody's door, and `doctor` says that it may not show.
