Packages: page. Release: 0.6. Status: current.

# Space kept an old answer, and named no dead laptop

**Found by** a model tester of the page.

**How it showed.** It said "Yes" 90 s after all laptops had been paused.

**Cause.** It asked once, and showed only a part of the report.

**Fix.** It shows when it asked, asks again each minute for ten minutes, and lists the laptops that do not answer.

**Test.** `TestAMissingLaptopShowsOnEveryScreen`.

**Cost.** Up to ten more reports for each visit.
