Packages: object. Release: 0.6. Status: current.

# Locks, metadata and settings that only lost laptops had were never offered back

**Found** by a model tester of backups and restores.

**How it showed.** A version had got a compliance lock, and an object new metadata. After the laptops returned, nothing was lacking, `let-go` went through, and the version could be deleted.

**Cause.** Equal blocks, or a known id, passed for "present". Settings were not compared at all.

**Fix.** Metadata, tags, holds, retention and settings are compared. Copying makes no lock weaker, and replaces only tags that the found records show to be earlier ones.

**Cost.** Two or three reads for each version.

**Test.** `TestALockThatOnlyLostLaptopsHadIsLacking` and `TestMetadataAndSettingsThatOnlyLostLaptopsHadAreLacking`.

**Not done.** A change of the bucket's versioning or default retention is not compared.
