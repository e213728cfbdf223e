Packages: s3. Release: 0.4. Status: current.

# A sync keeps a stale file if two uploads of it began in one second

**Now.** `TestAnUploadThatBeginsInTheSecondOfTheLastIsOlderThanAnEditDuringIt` passes. The rest of this entry is from before that.

**Then open, and impossible without a wrong answer to readers.** **Found by** a model tester of the clients.

**How it shows.** A key is stored in second S. The next upload of it begins at S+0.1 and takes some seconds, and at S+0.5 the file is saved again with the same size.
The object is dated S+1, so `aws s3 sync` skips the file and exits with 0. That happened in 10 rounds of 10, and in none of 4 with the first upload 5 s earlier.

**Cause.** An upload [takes the second after the replaced version's date](bug-same-start-304.md).

**Why it stays.** The gateway cannot see the save, so a sync needs a date of S or earlier. Readers fetch the old version, dated S, until the upload ends, and need a date after S.
A request with the date S is the same from a holder of either version. And some clients compare dates themselves: `curl -z` threw away a stand-in server's 200 whose date was equal or earlier, and exited with 0.

| Tried | Result |
|---|---|
| Keep S | A holder of the old version gets 304. Two tests of conditions fail. |
| Move the date back | The third upload of one second repeats a date, and gets the same 304. `curl -z` would miss even the second. |
| Date every upload 3 s early, so that moving it on never passes its start | Conditions hold, but every object is older than its request, and the test of that fails. By the cli's rule, a sync between buckets would then [skip](bug-sync-slow-clock.md) any overwrite of the same size within 3 s of the last copy. |

| Not built | Why |
|---|---|
| List S, and send S+1 in `Last-Modified` | It would mend this case. But every file that is created and then written slowly would have two dates, and get 412 for its listed one. |
| Keep S, and take it for modified | The holder of the new version would get 412 for its own date, and `curl -z` would still miss it. |
| Refuse or delay the second upload | The client has opened the file by then, so a later start hides more changes. |
| Answer no upload before its second is over | A program that stores one file at a time would store one a second. |

**Test.** `TestAnUploadThatBeginsInTheSecondOfTheLastIsOlderThanAnEditDuringIt` was expected to fail.
