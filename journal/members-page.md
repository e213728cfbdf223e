Packages: page. Release: 0.5. Status: current.

# A page for members

A model that tried 0.4 as a new member needed seven commands by four people to join, and then had no way to see a file.
[docs/members/page.md](../docs/members/page.md) says what was built. These are the choices behind it. The options that lost were argued, and not built.

## Getting a browser in

| Option | Verdict |
|---|---|
| A cookie | Cookies ignore the port, so any user's server on this machine would be sent it. |
| The token in the link, as the status page has it | The link is in the browser's arguments and its history. That is bearable only for a token that reads a report. |
| A name of its own under `.localhost`, for each run | Not every browser resolves those, and another user can listen on `::1`. |
| **A pass that works once, reached through a private file; the token in `sessionStorage`** | Chosen. Pictures and films send no header, so each has a signed link. A service worker could have added one, but it outlives the node. |

The first plan had the node prove itself with a key made from its token. That is unsound: after a crash, every command sends the token to whoever has the port.
So there is a second secret that is never sent. The page's key differs from the command's, as a tab that is reloaded from an impostor gives its storage away.
The proof comes before every request, and not only the phrase's: an upload is as private, and one rule is simpler than a list.

Set-up comes before there is a node. One process serves it and then becomes the node, so the port is never free in between.

## Thumbnails

| Made by | Verdict |
|---|---|
| The node | A progressive JPEG of 50 megapixels takes hundreds of megabytes in Go's decoder, which reads no WebP, AVIF or HEIC. A safe limit would refuse real photos. |
| A child process | Limits on memory differ on each system. |
| **The browser** | It has a sandbox, the formats and the orientation already, and at an upload it has the file. |

They are kept in a bucket, and not on the device's disk. A first screen of 30 photos of 3 MB takes 36 s at 20 Mbit/s, which each further device would pay again.

## Sharing with no code

| Option | Verdict |
|---|---|
| Tell the guest's device | Two laptops may never be open together. |
| A statement in the roster | Every node would keep, for ever, who shares with whom. |
| The guest asks every laptop for policies that name them | 800 calls for each look. |
| **Notes in the memory of 16 laptops** | Nothing is stored or repaired. A note that is lost costs only a reminder. |

## The phone

One server with a list of phones would have to end a revoked phone's links and running transfers one by one. With a server for each, revoking is closing it.
Phones are not stored, so a restored home folder cannot bring a revoked one back. The price is a new scan after each restart.
Encrypting in the page, over plain HTTP, would avoid the browser's warning. But whoever can change the page's script on the way gets the key.

## Holding an action to its plan

`undo` and the steps of a rescue planned again when they were confirmed. So an undo removed files that were saved while its question stood on the screen.
A keeper's word could even be given for a disk that was put back meanwhile.

| Option | Verdict |
|---|---|
| A digest of the plan, as votes have | A bucket that is being written never has the same plan twice. |
| A digest of the changes up to a time | A walk is no snapshot: a write that was under way can be dated before that time, and be missed by the first walk. |
| **The node remembers each step, in 8 bytes** | It needs no clock, and also covers what changes during a long undo. The page's delete and rename use it too. |

A restore is one step, as it happens once. Which laptops are silent is left out of it, or it could never be confirmed in a town whose lids are closing.

## Figures as the manual once gave them

`go test ./e2e/page -run LargeFolder -v -photos 100000` opens a folder of 100,000 empty photos. This is one run, with three laptops on loopback, all on two cores with the browser.
It leaves out home lines and thumbnails.

| Step | Took |
|---|---|
| The first screen | 0.1 s |
| The whole listing | 2.8 s |
| Scrolling | 17 ms a frame, with none of 100 missed |
