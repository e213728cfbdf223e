# A copy onto itself that kept the metadata undid a racing change of it

**Found** by a model tester of the fixes to writes. One client replaced an object's metadata while another copied it onto itself with the directive COPY. The old metadata won 30 of 60 races.

**Cause.** The second copy repeats its source's metadata too, but outranked other copies by its later reservation.

**Fix.** Its version lies only just above its source's (`Version.Beside`), below that of any other copy.

**Test.** `TestACopyThatKeepsTheMetadataUndoesNoChangeOfIt`.

**Cost.** None.

**Still open.** There is room for at least 32 such copies in a row. The next takes an ordinary copy's version, and can race as before.
`TestTheLastOfManyCopiesThatKeepTheMetadataUndoesNoChangeOfIt` is the expected failure. No fix was built: a version has only so much room, and to refuse that copy would refuse all later ones until the object changes.
