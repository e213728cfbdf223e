# Small faults of the page

**Open. Found** by a model tester of the page. [Its row](../docs/known-issues.md#the-page-and-the-commands) lists them. No fix has been tried, and they have no test.
