Packages: level. Release: 0.7. Status: current.

# Refusing programs that the level has passed

**Problem.** Several rules of level 4 bind every writer. Until 0.6 a member's device went on at any level, and the roster does not say what a device runs.

| Option | Outcome |
|---|---|
| Devices announce their level in the roster | Thousands of statements for each release, and a device that is taken back keeps its announcement. |
| State it in the mesh's handshake | The mesh would carry a second number, and remember it for dormant peers. |
| Raise `rpc.Protocol` | An old device could then fetch neither the vote nor the release. |
| **Three spare bits in each request, reply and notification** | Built. It costs no byte and no state. 0.5 and 0.6 leave them zero, and ignore them. |

Replies are covered too, so a laptop of 0.6 that has yet to hear of the rise counts in nobody's quorum.

**What the old device is told.** 0.6 shows a seat's words to no S3 client, so there were only its own texts to choose from.

| Refuse with | 0.6 then says | |
|---|---|---|
| "Denied" | 403, "this device is not admitted", at once | Untrue, and it takes that for the end of a share in places. |
| A record with an unknown field | 503, "upgrade this device" | Seats would have to make records up, whose stamps the device would remember. |
| **An error** | 503 after 10 s, "run `keyroute doctor`", which says to upgrade | Built. |

A laptop of 0.6 gets silence for the calls between laptops, as it takes some errors for a peer's opinion. From 0.7 on, a device that the level has passed answers 403 itself, with the command to run.

**Below level 3** laptops may run 0.5, which this release does not work beside and cannot tell from 0.6 by its packets. So its trial ends at once there. It still runs when installed by hand, or older data could never be opened.

**Tests.** `TestAProgramThatTheLevelHasPassedIsNeitherServedNorBelieved`, `TestACooperativeOfTheLastReleaseUpgradesUnderLoad` and `TestNoRolloutBeginsBelowLevelThree`.
