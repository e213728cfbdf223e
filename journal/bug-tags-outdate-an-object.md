Packages: bucket, object. Release: 0.6. Status: current.

# After tagging, an object got 412 for its own date

**Found** by two model testers, of the clients and of the record of requests. With the object's own `Last-Modified`, `If-Unmodified-Since` got 412 for ever, and `If-Range` got the whole object.
A hold did the same, and so did deleting another version.

**Cause.** Every edit of a head took the record that it replaced for an earlier version. So the object was marked as sharing its date with itself.

**Fix.** A record with the same id, date and ETag passes its marks on, and adds none. Objects that 0.5 has marked stay so until they are stored again, as nothing tells a false mark from a true one.

**Cost.** None.

**Test.** `TestAnObjectKeepsItsDateThroughChangesThatDoNotReplaceIt`.
