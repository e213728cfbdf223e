Packages: s3. Release: 0.4. Status: current.

# Ruby's SDK got no signs of life, and timed out on a full line

**Fixed.** **Found by** a model tester of the clients.

**How it showed.** Four files of 105 MiB at 20 Mbit/s: about 100 parts timed out after 60 s, and at most one file was stored.

**Cause.** An SDK was known by `Amz-Sdk-Request`, which Ruby's does not send in its default mode.

**Fix.** It is known by its name too.

**Test.** `TestRubysSDKIsKnownByItsName`. The tester's script stored all four, with no error.

**Cost.** Its long bodies are held until the line has room, as the aws cli's are.

**Left.** Version 2 of JavaScript's SDK gets no signs. It was not run with them, and a sign to a client that has not been run has [lost uploads](bug-aio-silent-put.md).
