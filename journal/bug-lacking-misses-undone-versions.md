Packages: object. Release: 0.6. Status: current.

# `rescue lacking` missed versions that an undo had brought back

**Fixed.** Found by a model tester of the operator's tools, on real processes.

**How it showed.** Versions were deleted by id, and only laptops that were then lost had the undo. When those returned, `lacking` found nothing, and `let-go` gave the versions up.

**Cause.** Any deletion in the restored bucket counted as the member's later word, even one that the restore had itself written.

**Fix.** The comparison finds the head that first deleted the version, and passes it over if a restore wrote it. The tombstone's author does not tell, as any gateway may file it.
Where a bucket is compared with its own records, a deletion now counts only if its stamp is the higher.

**Test.** `TestVersionsThatAnUndoBroughtBackAreLacking`.
