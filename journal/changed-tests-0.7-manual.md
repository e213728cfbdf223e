Packages: docs, e2e. Release: 0.7. Status: current.

# Tests that changed with the short manual

| Test | Change | Why |
|---|---|---|
| `TestManualListsEveryWorkloadSettingAndJournalEntry` | It is now `TestManualListsEveryWorkloadAndSetting`, and no longer looks for each journal entry in the index. | `TestTheJournalsIndexIsUpToDate` compares both pages of the index with what the entries give, which is stricter. |
