Packages: s3. Release: 0.4. Status: current.

# On a busy line, Java's HTTP clients could not upload with `Expect: 100-continue`

**Found by** a model tester of the clients. It came with the fix of [silent-timeout](bug-silent-timeout.md).

**How it showed.** `HttpClient` got no answer although the object was stored, and `HttpURLConnection` gave status -1: 3 runs of 3.

**Cause.** Any named client that asked for leave was held with a slow `100 Continue`, and then got net/http's own as well. These two take only one, and only a prompt one.

**Fix.** This was the third kind of client that the slow answer misled, so only Amazon's SDKs get it. Java's is left out, as it can run on `HttpURLConnection`. No Java SDK was run.

**Test.** `TestAClientThatIsNoSDKIsInvitedOnceAndWhole`.

**Cost.** Other clients are invited at once and hear nothing until their answer, as in 0.3. They need time-outs that suit their line.
So Java's SDK gets no sign while it waits. That stays: Maven was not among the registries at hand, and a sign to a client that has not been run has [lost uploads](bug-aio-silent-put.md).
