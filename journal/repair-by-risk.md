# Repair by risk

## Problem

A home of the target town sent about 510 GB a month while nobody used the system, and real losses needed 20 of them. Holidays cost 284. [No single wait](repair-affordable.md) met both the aim for traffic and that for losses.

## Decision

The stand-in decides block by block, as [the manual](../docs/contributors/repair.md#copies-that-wait) says.
