Packages: bucket, object. Release: 0.6. Status: current.

# After a large folder was deleted with versioning, every LIST got 503

**Found** by a model tester of stress. With 16,000 long names deleted and lines of 1 Mbit/s, a LIST of the bucket's top got 503 after 45 s at every try, while the laptops sent pages.

**Cause.** One request had to pass all the delete markers in a row, and that did not count as progress. A retry began again at the first. A listing of a prefix also went on through the markers beyond it.

**Fix.** ListObjectsV2 ends a page after 10 s among markers, as Amazon's may. Its token says whether that was inside a folder which no page has shown. Other listings count each record as progress, as do those of uploads.
All stop at the end of their prefix.

**Cost.** A page can be empty and truncated. A gateway of 0.5 answers the new kind of token with 400. A client of ListObjects can still give up before a very long run of markers ends.

**Test.** `TestPagesAmongMarkersEndSoonAndMissNothing`.
