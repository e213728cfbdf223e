Packages: s3. Release: 0.4. Status: current.

# Requests whose body never came were never dropped

**Found** by a model tester of the network. 256 GETs that declared a body and sent none blocked a gateway for good.

**Cause.** net/http itself reads a body that the operation does not, before it answers, and with no deadline.

**Fix.** Every request that declares a body gets a read deadline as it begins, and every answer a write deadline.

**Test.** `TestARequestWhoseUnwantedBodyNeverComesIsDropped`. In the tester's script another client was served again after two minutes.

**Cost.** None.
