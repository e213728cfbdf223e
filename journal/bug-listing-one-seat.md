Packages: object. Release: 0.4. Status: current.

# One seat of five made a listing show an empty bucket

**Found by** a model reviewer of the gateway, in simulation.

**How it showed.** A seat with no keys added changes from "never written" to "never written" to its account. Ten of twenty listings then showed none of 300 keys.

**Cause.** A gateway took equal digests for equal accounts. It gave every seat the first account with its digest, and remembered one seat's account for all at the next listing.
Such changes leave a digest alone, and one who chooses many changes can meet any sum. One seat's high version could also make the gateway skip a change that the others listed.

**Fix.** Only a seat's own account counts for it. A gateway that has the changes already sends their SHA-256, and each seat says whether its own are the same.
A change is skipped only if every seat that lists it is behind the snapshot. A majority of whole accounts is preferred to one with a seat that claims too many changes.

**Test.** `TestOneSeatCannotHideAnObjectFromListings`, in `internal/object`: "lists 250 keys, and not the 300 written" without the fix.

**Cost.** A seat reads its changes for every listing. A listing waits until a majority has the same snapshot, where it could once use a seat that lacked it. `index.since` changed.
