Packages: s3. Release: 0.6. Status: current.

# An object whose marker was removed got 412 for its own date

**Found** by a model tester of the core, with `If-Unmodified-Since` after the usual undelete.

**Cause.** `noteEarlier` took the marker's date for that of an earlier version, so the object was marked as sharing its date.

**Fix.** A marker carries the date of the version that it hides, if no other version has had that second or a later one. That version gets no mark when it is uncovered. Any other still does.
Just to ignore a marker's date would let the holder of another version pass. The date goes in the field `EarlierDate`, where 0.5 writes none from before the marker's own second, so its markers are not misread.

**Cost.** None. An object is still marked if its marker has the same date, or if a later version has been current meanwhile. So it is if 0.5 made the marker.

**Test.** `TestAnObjectWhoseMarkerIsRemovedIsUnmodifiedSinceItsDate`, which also has the orders that must get 412.
