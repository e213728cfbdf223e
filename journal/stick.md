Packages: packaging, stick. Release: 0.7. Status: current.

# A USB stick for donated laptops

**The problem.** Each laptop took about twelve steps, beginning with "install Linux". Most come with an old Windows, and with their donors' files.

## What is installed

| Option | Verdict |
|---|---|
| A read-only system, started by `live-boot` | It ran in a trial, and no power cut can harm it. But it can take no update of Debian's, and a whole new system by vote is 370 MB and needs a switch and a way back of its own. |
| Debian's installer, with answers prepared | Not tried. It installs package by package on each laptop, and the code and the questions would still need a screen. |
| **An ordinary Debian, whose partition is copied from the stick** | Chosen. The stick runs the very partition that it copies, read-only. `unattended-upgrades` then does the updates, and GRUB follows Debian's links to the two latest kernels, so nothing rewrites its settings. |

It costs a larger stick, 1.2 GB against 0.4, and an update can be interrupted. No power cut during one was tried.

## Erasing

Zeros over the whole disk work on every kind. A disk's own secure erase reaches retired sectors too, but is not tried: firmware often locks it, and qemu could not show that it works.
Only both ends of each 256 MiB are read back. That catches a flash disk that drops all writes, without doubling the hours.

The trial's disk takes no TRIM. Otherwise `mkfs` would clear it, and the trial would pass with no erasing at all.

## The screen

The kernel's own large font needs no `setfont`, and survives the change from the firmware's framebuffer to a driver's. The trial matches its dots exactly, so it reads codes with no OCR and needs no shell on the laptop.
The screen is a program of its own that only calls `keyroute`, since it runs as root and no vote replaces it.

## What ran

One run of `scripts/try-stick` for each firmware passed, under software emulation with 1 GB of memory, on cores that other work shared. The disks began with seven million lines of the donor's, and ended with none.

| Seconds from the first start | BIOS, cable | Secure Boot, Wi-Fi |
|---|---|---|
| Asks for the word | 88 | 149 |
| Has erased 8.3 GB, and is installed | 237 | 304 |
| Holds all ten files, and loses power | 460 | 613 |
| Answers again | 605 | 815 |

A second run with a BIOS passed with the very image that `scripts/release --stick` had made, which is 526 MB when compressed.

In a copy of the stick's files, `dbus` was put back to its version before a security update. Debian's daily script then installed that update. No kernel was updated, and no release was voted for.

A second party then added power cuts while it erases and while it installs, and a second USB disk. Both firmwares passed, after two fixes:

| Fault | Evidence | Fix |
|---|---|---|
| A half-copied system has the stick's UUID, and Linux could take it for its root at every later start from the stick. | With 100 MB copied, and the stick appearing 20 s after the disk, the old image never reached its first screen. The new one did. With both there at once, the old one did too, so `try-stick` may not show this. | The stick starts from its own drive. |
| systemd waited only 90 s for the data partition. The node then stayed off. | Both trials failed so, on busy cores. | It waits for 15 minutes. |

## What went wrong

- The questions came as soon as the laptop was claimed, and failed while its node had reached nobody. They now wait for that, with the menu up.
- The stick always seemed damaged. Linux changes its cached copy of a mounted file system, even a read-only one, so the checksum must read past the cache.
- Enter, pressed during the erasing, would have dismissed the next screen unseen, even the warning that files may be left. Lines are now dropped while nothing is asked.
- The first trial stored ten files just after the claim, and the new laptop got none. It now retires the home's other laptop, so that every file must be there.
