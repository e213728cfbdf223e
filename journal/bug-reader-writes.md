Packages: object. Release: 0.4. Status: current.

# A guest who "may read" wrote and deleted

**Found** by a model tester of the clients. A bucket was shared with everyone for writing, and the code given to nobody. A guest with a named grant to read could delete its objects.

**Cause.** Any grant that covered a member let them write. The code only brings the keys, and a named guest has those.

**Fix.** A grant by name takes the place of the one to everyone, at seats and gateways alike. Giving it draws a new key if the member could write until then.

**Test.** `TestAGuestWhoMayReadByNameDoesNotWriteWithEveryone`.

**Cost.** A named reader who also has the code for everyone cannot write until the owner shares with them again with `--write`.
