Packages: s3. Release: 0.7. Status: current.

# A former manager's repeat was told that its write had been refused

**Seen.** In the scene `group`, a copy got 200. Its member was then expelled, and a late repeat of the copy got 403 (P82).

**Cause.** A refusal becomes 409 or 503 if an earlier attempt may have taken effect. But a key's group was looked up before the attempt had begun, so its refusal passed that rule by.

**Fix.** That refusal is now returned after the attempt has begun, like the others. `TestARepeatIsNeitherRefusedNorMadeAgain` has the case for each kind of write, and fails without the fix.
