Packages: admit. Release: 0.6. Status: current.

# Signed uploads were reset in a burst

**Found** by a model tester of the fixes. With 200 uploads at once over TLS, each with an `Origin` header, 143 of 800 lost their connections.

**Cause.** The fix of [keyless-forms-shut-gateway](bug-keyless-forms-shut-gateway.md) gave connections that had shown no key a budget of bytes, and counted beneath TLS, which reads ahead into the body. A request also waited for its CORS rules before its key counted.

**Fix.** Only bytes that the server has read count, and a signed request is let in before its CORS rules are looked up.

**Cost.** None known.

**Test.** `TestABurstOfUploadsOverTLSLosesNoConnection`.
