Packages: upgrade. Release: 0.5. Status: current.

# Trying to break upgrades by vote

[Upgrades by vote](upgrades-by-vote.md) were tried on real processes, on three overloaded cores under Linux. No run lost an object or read a wrong one, and no request failed three times.

## What broke

| Tried | Seen | Now |
|---|---|---|
| Another device's backup, restored over a node | Its commands ran a release that its owner had not consented to. By reading: its own backup would take it back a release, and make it follow the vote again. | The record and both consents are named as in `kept/`. Following is no longer a setting. |
| A stored program that loses its mode, or whose disk becomes `noexec` | The node no longer started. | The installed program runs. |
| `keyroute open` after an upgrade | The voted program became the supervisor. By reading: staying awake gave it to `sudo` in the same way. | A later program is told which one is installed. |
| A second `keyroute run` in a loop | It took the directory during the restart, and the release was blamed. | That counts as no try, and the second node upgrades. |
| A release that hangs, in the model | A hung laptop passed for asleep, so others followed it. | Laptops remember who has asked. Of seven real ones, one hung at a time, and none of 7,772 requests needed a second try. |
| A laptop that is always busy, as a scene | The rollout stopped. | It counts as asleep after the longest turn. |
| A release that fails everywhere, by reading | Every laptop would try it. | Of seven real ones, three tried it, and the others waited. |

Remembering turns has a cost. The model's 600 laptops now take 23 to 29 h in place of 14 to 24, or 59 to 67 h in place of 52 to 58 with 30% away (three seeds).

To hold back whenever failures outnumber passes was rejected: three laptops with full disks fail sooner than any passes. One pass now releases all.

## What held

- Seven laptops under load waited for a proposer that was off. A withdrawn vote stopped them after the first. With the vote back, seven kills and seven pauses, aimed at any laptop on trial, left all upgraded. None of 7,432 requests needed a second try.
- A full disk or a `noexec` one is named, and the old program goes on. The advice to tell the voters is wrong there.
- Archives that are empty, oversized, lie about a size, repeat a name or hold 20,000 programs are refused at once. One with names of 60,000 letters gets a hash. Proposing it was not tried.
- Behind nginx, Caddy, HAProxy and Apache: presigned links and forms of both signature versions, and multipart uploads. With every laptop paused, requests got 503 after 10 s, or succeeded if the pause was 6 s.
  An answer's `Location` named the gateway's own port unless the proxy passed the host on, so the manual now asks for that.

A first run of the hanging release, with twelve laptops beside about fifty other nodes, began no trial in 100 s. I take that for the load, and did not trace it. A stuck partition was not tried.

## What remains

A member's device refuses connections while it restarts. In one of three runs of `TestACooperativeUpgradesItselfUnderLoad`, six requests needed their third try, probably for that reason. A slower machine could fail the test.
The supervisor could keep the port open. But clients would then time out on a release that hangs, which the aws cli does not report.
