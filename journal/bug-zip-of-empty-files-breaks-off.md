Packages: files. Release: 0.6. Status: current.

# The zip of many empty files broke off after 45 s

**Found** by a model tester of the fixes. The folder had 900, and the laptops were 80 ms away.

**Cause.** Since the fix of [zip-does-not-wait](bug-zip-does-not-wait.md) a zip is one request, and only the contents of files counted as its progress.

**Fix.** Every look-up and listing that ends counts too, as does every write to the browser.

**Cost.** None.

**Test.** `TestEmptyFilesCountAsAZipsProgress`.
