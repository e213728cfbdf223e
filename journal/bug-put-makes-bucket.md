Packages: s3. Release: 0.4. Status: current.

# An object's PUT made a bucket, and its bytes were dropped

**Found** by a model tester of the clients. A client put the bucket in a host name other than `localhost`. `PUT /cat.jpg` got 200, and ListBuckets gained `cat.jpg`.

**Cause.** The path had one part, so the request was a CreateBucket. That read its body and never parsed it.

**Fix.** A body must be a `CreateBucketConfiguration`, or gets 400 with a hint about path style. One that sets more than a region gets 501.
A request whose `x-id` names an operation on an object, but whose URL names none, gets 400, which covers empty files and GETs from the SDKs that send it.
CreateMultipartUpload, and a copy with a body of undeclared length, dropped bodies too. They refuse them.

**Test.** `TestABodyIsNeverDroppedWithA200`.

**Cost.** None.

**Not done.** An empty PUT with no `x-id` is a CreateBucket in every byte, and still makes a bucket. The gateway is not told its own host name.
