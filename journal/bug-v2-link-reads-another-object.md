Packages: s3. Release: 0.6. Status: current.

# A version 2 link to one object opened any other

**Found** by a model tester of the clients. An application signed a link of one minute, under a download name that a visitor had chosen. With two line breaks in that name, the visitor made a link to another bucket's object that lasted for centuries.

**Cause.** A version 2 signature covers lines of text, with nothing escaped. A link carries its headers as parameters, and the gateway took any bytes for those. So a `content-type` with line breaks swallowed the true expiry and path.

**Fix.** The gateway accepts at most one meaning for each signed text. Going through the text's parts showed four more ways to a second meaning.

| Way | Now |
|---|---|
| A line break in a header that a link carries | 400 |
| A line break in a signed parameter, which hides the true path behind a false one | 400 |
| A value that swallows the next parameter, so that a link to an old version opens the current one | 400 if what follows an `&` is a parameter's name. `Tom & Jerry` still works. |
| A header cut at a comma into two lines, of which only the first was read. That held for version 4 too. A second `Content-Type` was stored unsigned. | The lines are joined before anything reads them. |
| A signed `x-amz-content-sha256` in a version 2 link, which was not checked | It is checked. |

**What no gateway can tell.** An application may sign a request that the gateway would refuse, such as one with the download name `a&versionId=null`, or with a line break in metadata. Its signature is then the very one of an honest link that has both parameters, or both headers.
Such a link keeps its method, object and expiry. Refusing it would refuse the honest link too.

**Cost.** A version 2 link whose download name has a line break no longer works.

**Tests.** `TestALineBreakInASignedValueOpensNoOtherObject`, `TestOneSignedParameterCannotSwallowAnother`, `TestASignedHeaderCannotBeCutAtAComma` and `TestALinkStoresNothingThatWasNotSigned`.
