Packages: page. Release: 0.7. Status: current.

# A second party tries the albums

A model that had written none of it used the timeline, tiles, tidying, lists and sheets on real processes, in Chromium and Firefox, and looked at the screens at 390 and 1,200 pixels.

| Tried | Result |
|---|---|
| 40 hostile files: cut or altered JPEG, HEIC and MP4, a header of 65,500 pixels a side, pictures of 60,000 by 1, a loop in the tags, a script named `.jpg`, 50,000 empty boxes | Each got a thumbnail or the plain mark. The viewer went through all of them, and nothing was thrown. |
| 18 odd keys, with dates from 1601 to 9999 and some that are none | All stayed text. The zip had 18 names that differ, inside its folder. |
| The sheets' scheme, on paper | It is Shamir's over the field of four elements, as it says. Each share is uniform, and the tag and checksum depend on nothing else. A holder who alters their sheet gives a phrase that nobody knows, and the other pair still works. |
| A guest whose access ends | Only the author's own test was run, which passes. |

| Found | Cause | Test |
|---|---|---|
| A moved file that had no date of its own jumped to today in the timeline. | Only a copy to another bucket noted the date. | `TestAMovedFileKeepsItsPlaceInTheTimeline` |
| With two sheets on two lines, one misspelt word gave "that is one of three sheets, and it takes two". | Its whole line passed for a note. Somebody who has lost their phrase would have gone looking for the third sheet. | `TestASheetWithAMisspeltWordIsNotTakenForANote` |
| In Firefox at 390 pixels, the seven labels of the menu ran together. | They were bold. | None |

**Not tried:** a HEIC file that keeps the decoder busy. By reading, each would hold all dates and HEIC tiles up for 40 s at every visit, as a timeout leaves no mark.
