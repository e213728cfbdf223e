Packages: mesh, api. Release: 0.6. Status: current.

# Invitations and waiting newcomers never got the lasting address

**Fixed.** **Found by** a model tester of the network, on real processes behind Linux routers.

**How it showed.** The open laptop got a new address while a newcomer waited for votes. The newcomer never got in touch again.

**Cause.** An invitation held only IP addresses, and a node learnt lasting addresses only for the laptops of its roster, which a newcomer lacks.

**Fix.** An invitation ends with a second code, which holds up to four lasting addresses. They become `peers` of the new node, and `connect` dials them too. 0.5 takes that code for text, so it still reads the invitation.
A node with no roster also remembers the lasting addresses of its `peers`.

**Tests.** `TestAnInvitationCarriesLastingAddressesBesideItsOldForm`, `TestANodeWithNoRosterLearnsALastingAddressAndPassesItOn`.

**Cost.** Invitations are longer. Those that were printed earlier have no names.
