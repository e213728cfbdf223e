Packages: index. Release: 0.5. Status: current.

# A laptop that retires leaves its records with the seats

`retire` said that a laptop was safe to unplug while it alone had a record that its partition lacked. It said the same of a former seat with the last copy of a stuck partition.
[The first look](changed-tests-0.5.md#retire-takes-found) found a cost in each of three fixes.

One of those costs was a wrong guess. Passing a record to another host was thought to make one home's forgery look like the word of two. But the owner never counts a record that is set aside as a home's word.
So that is the fix, as one rule: seats in two homes have each of the laptop's records, or a later one of its name.

| Choice | Why |
|---|---|
| The laptop sends its stamps, and does not mirror a seat | A mirror would find the same records with fewer bytes. But it writes, and a failing disk is a common reason to retire. Stamps take about 60 bytes a record, beside megabytes of blocks. |
| It needs no quorum | The rule is about where a record is, and not about whether it is current. |
| A passed record displaces none | A shelf has one record for each name, so a forgery could have pushed out a last copy. The laptop asks the next seat. |
| It spends the keeper's credit for records that only their laptop shows | That bound was there already, for catching up. |

A laptop with a copy of a parked partition now waits for the morning, where only carriers did.

## Two homes' word can be one laptop's

A restore counts a doubted record that two homes have. While a partition is stuck, its hosts go on copying from the seats that are left, and too few seats answer to disown a forgery. So one altered seat can bring it to a second home.
To stop that copying would leave true last writes on one disk, and a seat that has restarted cannot disown anything either. It is the limit `revoked-with-a-seat`, which now says so.
