Packages: s3. Release: 0.4. Status: current.

# `s3cmd mv` of a file into its own folder deleted it

**Fixed, for a plain copy.** **Found by** a model tester of the clients.

**How it showed.** `s3cmd mv s3://box/d/f s3://box/d/` exited with 0, and the object was gone.

**Cause.** A copy onto itself must change something, and any storage class counted as that. s3cmd sends one with every copy, and then deletes the source.

**Fix.** The class counts only from Amazon's SDKs, which send it when told to. So `aws s3 cp --storage-class` onto itself works as before.

**Test.** `TestACopyOntoItselfWithOnlyAStorageClassIsForSDKsAlone`. The tester's script passes.

**Cost.** Other clients get 400 for a copy onto itself that names only a storage class.

**Left.** A move with new metadata still deletes, and by s3cmd's source so does one of a file that it copies in parts. Those requests are the same as those of `s3cmd modify`, which must work. The manual lists it. The aws cli had [the same fault](bug-aws-mv-onto-itself.md).
