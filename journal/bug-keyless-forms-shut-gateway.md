Packages: s3. Release: 0.6. Status: current.

# A client with no key shut everybody out of a gateway

**Found** by a model tester of overload. It sent the head of a form upload on each of 1,100 connections, and nothing more. Signed requests then got no answer.

**Cause.** Only idle connections made room for new ones. A form's signature is in its body, so its connection counted as busy before it had shown a key. So did one whose refusal was never read, or whose refused body never came.

**Fix.** One rule for every HTTP port, in `admit/lobby`: a connection is safe only while it serves a request that has shown a key or a token. Any other may be closed for a newcomer.

- The machine with the most such connections loses its oldest, so a flood from one costs the others nothing.
- A new connection has a second to show its key, unless its machine holds half of all places without one. Otherwise newcomers to a busy gateway would close each other's.
- Beyond 4 KiB each, all such connections together may have sent 4 MiB. By estimate a head of many short lines takes twenty times its size once parsed, so a bound on connections alone left room for hundreds of megabytes.

A form that expects leave to send now gets it at once. Before, it could take a place on the line, and room on the disk, with no key.

**What failed.** A shorter time-out is no fix, as a client simply connects again. A first form of the budget reset honest uploads, [in a burst](bug-honest-burst-is-reset.md) and [beside a flood](bug-keyless-forms-shut-uploads-out.md).

**Cost.** When dozens of large uploads have a wrong key at once, some get a broken connection in place of their 403. A failed TLS handshake is no longer logged.

**Tests.** `TestFormsThatNeverShowAKeyShutNobodyOut`, and those of `internal/admit/lobby`.
