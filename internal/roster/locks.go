package roster

// A member's limit on locks starts at DefaultLockYears. They can raise it to MaxLockYears, which is Amazon's.
const DefaultLockYears, MaxLockYears = 1, 100
