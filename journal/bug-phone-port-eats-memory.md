Packages: control. Release: 0.6. Status: current.

# Anybody on the home network could fill the node's memory through a phone's port

**Found** by a model tester of access. Four connections with no token took the node from 34 MB to 1,173 MB.

**Cause.** The port spoke HTTP/2, so each of its 32 connections carried 250 requests. Two routes need no token, and each read up to 1 MiB of a body that never ended.
Thirty-two stalled requests also shut the real phone out, and the control port had no bound on connections at all.

**Fix.** Both ports use [the S3 port's rule for connections](bug-keyless-forms-shut-gateway.md), which also turns HTTP/2 off. A route that needs no token reads 1 KiB. The control port takes 256 connections, and heads of 64 KiB.

The phone's server also logged a handler's panic only at the debug level. That is now a warning.

**Cost.** A phone's browser uses six connections in place of one, as the page on the computer does.

**Test.** `TestACallerWithoutATokenHoldsLittleOfAPhonesPort`.
