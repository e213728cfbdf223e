Packages: page. Release: 0.6. Status: current.

# A former guest's page went on showing the album

**Found by** a model tester of the page.

**How it showed.** Names and thumbnails stayed after access had ended.

**Cause.** The page never asked again.

**Fix.** It asks every ten seconds while a shared folder is shown.

**Test.** `TestABucketIsSharedByNameWithAMemberWhoIsAway`.

**Cost.** One read of the bucket's policy each time.
