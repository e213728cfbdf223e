Packages: s3. Release: 0.6. Status: current.

# A few requests within the limits made a gateway take gigabytes

**Found** by a model tester of overload. Twenty-four batch deletes, each with 4 MiB of nested elements, grew the gateway by 3 GB. Any key that may write could send them.

**Cause.** Only a document's size was bounded. The parser keeps a node for each open element, entry and attribute, and the counts of keys and parts were checked afterwards. Nothing bounded how many documents were held at once, either.

**Fix.** All operations read their XML through one function.

- It first checks the depth and the numbers of elements and attributes, in a pass that keeps nothing.
- Documents of over 128 KiB share 16 MiB for each access key. With one budget for all, an application could have stalled the others with four slow requests.
- One document is parsed at a time.

**Cost.** A document is scanned twice. A fifth request of 4 MiB with one key waits for one of the first four.

**Tests.** `TestNoXMLTakesManyTimesItsSize`, `TestOnlyAFewLargeDocumentsOfOneKeyAreHeldAtOnce` and `TestTheLongestListOfPartsIsRead`.
