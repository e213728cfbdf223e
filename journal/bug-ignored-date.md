Packages: s3. Release: 0.4. Status: current.

# A condition whose day had one digit was ignored

**Found** by a model tester of the clients. `If-Unmodified-Since: Fri, 3 Jan 2020 10:00:00 GMT` got 206 of a newer object.

**Cause.** `http.ParseTime` wants two digits, and a date that cannot be read counts as not asked, as RFC 9110 says.

**Fix.** The dates of RFC 5322 are read too, in all four headers. That covers one digit, numeric zones and a missing weekday.

**Test.** `TestADateWithADayOfOneDigitIsHonoured`.

**Cost.** None.
