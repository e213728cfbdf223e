package indexsim

// guards lists each safety rule of the index, as an edit that removes it, with the test that then fails.
var guards = []guard{
	{
		"a restarted host is a new seat", "seat/state.go",
		"slices.Contains(s.Config.Seats, self) &&", "s.Config.Epoch > 0 && s.Config.Has(self.Key) &&",
		"TestRestartedSeatDoesNotVote",
	},
	{
		"a power cut takes four disks of five", "seat/config.go",
		"len(disks) >= c.overlapping()", "len(disks) >= c.Majority()",
		"TestPowerCutWithAnOldDisk",
	},
	{
		"disks can end an epoch", "seat/config.go",
		"case len(disks) >=", "case c.Epoch == 0 && len(disks) >=",
		"TestEveryoneRestarts",
	},
	{
		"only one empty disk counts", "seat/config.go",
		"v.Blank && blank", "false",
		"TestPowerCutWithTwoEmptyDisks",
	},
	{
		"a change without proof asks the devices", "seat/olddisks.go",
		"return 2*whole >= len(c.Seats)", "return true",
		"TestTwoOldDisksUndoNoWriteOfADeviceThatIsOn",
	},
	{
		"a few homes give a slower seat some time", "reconfig/olddisks.go",
		"|| pr.Planner.Small() &&", "|| false &&",
		"TestAFewHomesGiveASlowerSeatTimeToShowOldDisksUp",
	},
	{
		"it waits for a seat that is away if a device has seen more", "reconfig/marks.go",
		"pr.waitFor(pr.unheard(pr.reports))", "pr.waitFor(nil)",
		"TestManyHomesWaitForASeatIfADeviceHasSeenMore",
	},
	{
		"a summons is given time", "reconfig/marks.go",
		"if left > 0 &&", "if false && left > 0 &&",
		"TestAmongManyDevicesOldDisksUndoNoBucketThatIsNewer",
	},
	{
		"a morning after reboots summons the devices", "reconfig/marks.go",
		"return !old.RemembersMorning(reports)", "return false",
		"TestOldDisksFromAParkedNightUndoNoWriteOfADeviceThatIsOn",
	},
	{
		"all marks are compared", "reconfig/marks.go",
		"len(marks) < wire.MaxMarks {", "true {",
		"TestOldDisksUndoNoWriteAmongManyMarks",
	},
	{
		"a lost grant counts", "host/objections.go",
		"p.stamp.Epoch() < objection.From", "false",
		"TestOldDisksUndoNoWriteOfAGuestWhoseGrantIsNewer",
	},
	{
		"a lost record that a reader shows counts", "host/objections.go",
		"(reads || p.stamp", "(!reads && p.stamp",
		"TestOldDisksUndoNoWriteThatAReadingGuestHasSeen/it_is_on",
	},
	{
		"a reader's record needs an endorsement", "reconfig/marks.go",
		"|| !ranking.IsEndorsed(", "|| false && !ranking.IsEndorsed(",
		"TestAReaderStopsNoBucketWithARecordThatWasNeverLost/it_has_signed_one_with_its_former_permit",
	},
	{
		"late marks end the epoch", "host/objections.go",
		"if err != nil || !lost {", "if err != nil || !lost || true {",
		"TestADeviceThatWasOffObjectsToOldDisksOnceItIsBack",
	},
	{
		"a standby's writes are merged after reboots", "copies/standby.go",
		"return len(item.Body) > 0 &&", "return false &&",
		"TestOldDisksUndoNoWriteThatAStandbyHas",
	},
	{
		"a diverged seat serves nothing", "seat/state.go",
		" && !s.Diverged && s.Accepted", " && s.Accepted",
		"TestAWriteThatAnEpochBeganWithoutNeverTakesEffect/it_is_read",
	},
	{
		"a diverged seat is not merged", "seat/start.go",
		"!c.Void(reports) {\n\t\treturn inSync", "!c.Void(reports) {\n\t\treturn quorum",
		"TestAWriteThatAnEpochBeganWithoutNeverTakesEffect/the_sleeper",
	},
	{
		"a disk from before its install is not merged", "seat/start.go",
		"return reports[s.Key].Foreign", "return false",
		"TestAnOldDiskBringsBackNoRefusedWrite",
	},
	{
		"a host with the right digest is marked too", "reconfig/install.go",
		" && report.Marked", "",
		"TestAHostIsMarkedBeforeAnEpochNamesIt",
	},
	{
		"a repeat keeps its parent", "update.go",
		"= own.Parent, own.Trail", "= own.Entry.Stamp, own.Trail",
		"TestTheHistoryPassesOverARefusedWriteThoughASeatHasLeft",
	},
	{
		"a repeat's earlier certificates bear its parent out", "host/cert.go",
		"pledge.Seen.Held.Compare(stepwise.Parent) > 0", "pledge.Seen.Held.Compare(stepwise.Parent) > 1",
		"TestARepeatHidesNoAcknowledgedWrite",
	},
	{
		"a diverged seat leaves the change to those in sync", "reconfig/install.go",
		"if !pr.Diverged {", "if true {",
		"TestAWriteThatAnEpochBeganWithoutNeverTakesEffect/it_alone",
	},
	{
		"a diverged seat that proposes drops its own records", "reconfig/install.go",
		"ErrDeferred\n\t}\n\treturn sound, pr.align(ctx, sound)", "ErrDeferred\n\t}\n\treturn sound, nil",
		"TestAnUnsureSeatEndsTheEpochIfNoSureOneCan",
	},
	{
		"a diverged seat is not absorbed", "chains/acquit.go",
		" && !report.Diverged", "",
		"TestAWriteThatAnEpochBeganWithoutNeverTakesEffect/the_others",
	},
	{
		"a diverged seat is not copied ahead from", "reconfig/lag.go",
		"!report.Diverged && report.Sum", "report.Sum",
		"TestASleeperWithManyFailedWritesIsNotCopiedFrom",
	},
	{
		"a diverged seat counts as a witness", "copies/corroborate.go",
		"\t\t\tcount++", "\t\t\tcount += 0",
		"TestAWriteThatAnEpochBeganWithoutNeverTakesEffect/another_is_lost",
	},
	{
		"the seats of a void epoch vet its end", "reconfig/vet.go",
		"return uneven && st", "return false && uneven && st",
		"TestLyingProposerCannotEmptyAPartitionByAFalseStart/it_names",
	},
	{
		"the seats of a void epoch park only their records", "reconfig/vet.go",
		"if next.Parked() && st.Diverged &&", "if false && st.Diverged &&",
		"TestSeatsVoteOnlyToParkTheirOwnRecordsAtNight/with_no_records,",
	},
	{
		"the seats of a void epoch keep their records", "copies/corroborate.go",
		"speaks := void &&", "speaks := false && void &&",
		"TestLyingProposerCannotEmptyAPartitionByAFalseStart/it_installs",
	},
	{
		"an emptied host starts only from a link that it signed", "jury/trail.go",
		"if h.Host.IsZero() {", "if true {",
		"TestAForgedTrailIsNotBelieved",
	},
	{
		"an old disk is no heir", "lineage/lineage.go",
		"return noted <= found", "return true",
		"TestAnOldDiskIsNoHeir",
	},
	{
		"founders ask further hosts", "reconfig/probe.go",
		"pr.Spares(extraAsked)", "pr.Spares(0)",
		"TestWipedFoundersDoNotFoundAgain",
	},
	{
		"a seat that has accepted answers no read", "seat/state.go",
		" && s.Accepted == nil", "",
		"TestOldSeatsThatWakeDoNotAnswer",
	},
	{
		"a frozen seat stores no write", "seat/state.go",
		" && !s.Frozen()", "",
		"TestFrozenSeatsStoreNoWrite",
	},
	{
		"the proposer merges a quorum", "reconfig/propose.go",
		"return pr.gather(ctx, sources)", "return pr.gather(ctx, sources[:0])",
		"TestProposerThatMissedAWriteMergesIt",
	},
	{
		"records are installed before seats are named", "reconfig/install.go",
		"report.Sum == merged.Sum", "true",
		"TestProposerThatMissedAWriteMergesIt",
	},
	{
		"a voter sees that the next seats hold its records", "reconfig/vet.go",
		"if !s.speaksForRecords(ctx, st) {", "if true {",
		"TestLyingProposerNamesEmptyHosts",
	},
	{
		"a voter sees that the next seats are candidates", "reconfig/choice.go",
		"case slices.ContainsFunc(next.Keys(), c.stranger), !c.eligible(next, relent) && !forced():", "case false:",
		"TestLyingProposerNamesKeysOfItsOwn",
	},
	{
		"a newcomer drops nothing on one seat's word", "copies/corroborate.go",
		"err != nil || len(undoing) == 0", "true",
		"TestLyingProposerEmptiesHostsThatHaveSigned",
	},
	{
		"a restored file counts as an empty one", "store/file.go",
		"restored, certain := s.restored(t, boots, commit)", "restored, certain := false, commit == 0",
		"TestTwoRestoredFilesLoseNoWrite",
	},
	{
		"a copied file counts again only once it has what every seat has", "chains/acquit.go",
		"if s.caughtUp(ctx, st, silent) {", "if len(silent) == 0 {",
		"TestTwoRestoredFilesLoseNoWrite",
	},
	{
		"an upgraded host proposes nothing before it has compared its rescues", "chains/legacy_rescued.go",
		"c.pending != nil && !c.pending[state.Config.Partition] ||", "true ||",
		"TestGivenUpSeatsServeNothingAfterTheirUpgrade/they_are_alone",
	},
	{
		"that comparison waits for every near laptop", "chains/legacy_rescued.go",
		"c.answers[key]; !answered {\n\t\t\treturn false", "c.answers[key]; !answered && 2*len(c.answers) < 10 {\n\t\t\treturn false",
		"TestGivenUpSeatsThatAreHalfOfTheirRosterServeNothing",
	},
	{
		"and waits for a rescue that the roster has noted", "chains/legacy_rescued.go",
		"if epoch.Rescues() < min(", "if false && epoch.Rescues() < min(",
		"TestGivenUpSeatsServeNothingAfterTheirUpgrade/the_holders",
	},
	{
		"a device never goes back on a rescue", "quorum/legacy_rescued.go",
		"return seen != nil &&", "return false && seen != nil &&",
		"TestADeviceThatHasSeenARescueNeverUsesTheSeatsThatItGaveUp",
	},
	{
		"a rescued partition waits before it is collected", "garbage.go",
		"if result.Config.Salvaging() {", "if false {",
		"TestARescuedPartitionIsCollectedAfterThirtyGenerations",
	},
	{
		"a host believes no chain on its signatures", "chains/believe.go",
		"if s.evident(known.State, trust, chain) {", "if true {",
		"TestFoundersForgeAChain",
	},
	{
		"a gateway believes no chain on its signatures", "quorum/round.go",
		"if r.confirm(ctx, r.current) {", "if true {",
		"TestFoundersForgeAChain",
	},
	{
		"a trail's votes are later than the known epoch", "jury/trail.go",
		"link.Config.Epoch > past.Epoch &&", "",
		"TestAForgedTrailIsNotBelieved",
	},
	{
		"a trail's votes are signed", "jury/trail.go",
		" && link.Signed(h.Cooperative, vote)", "",
		"TestAForgedTrailIsNotBelieved",
	},
	{
		"a trail's links lead to each other", "jury/trail.go",
		"if !led ||", "if !led && false ||",
		"TestAForgedTrailIsNotBelieved",
	},
	{
		"a trail leads to the head", "jury/trail.go",
		"!trail.Head(h.Founding).Same(head) ||", "",
		"TestAForgedTrailIsNotBelieved",
	},
	{
		"a trail is of one partition", "jury/trail.go",
		" link.Config.Partition != head.Partition ||", "",
		"TestAForgedTrailIsNotBelieved",
	},
	{
		"a gateway that knows no epoch needs a trail that four homes signed", "jury/trail.go",
		"!adrift || ", "true || ",
		"TestTwoFoundersWhoAloneAreAwakeMisleadNoNewDevice",
	},
	{
		"seats follow a trail at night", "jury/trail.go",
		"return tips[0], trail", "return finding, nil",
		"TestFewAwakeHomesHandAPartitionRound",
	},
	{
		"the ranking hears of empty partitions", "chains/verifier.go",
		"s.brief(ctx, false)", "",
		"TestTheRankingHearsOfAnEmptyPartitionsLaterEpochs",
	},
	{
		"seats alone collect nothing", "garbage.go",
		"return needed[id] }", "return false }",
		"TestPresentMajorityDestroysNothing",
	},
	{
		"what is undone is set aside", "copies/aside.go",
		"len(undone.items) == 0", "true",
		"TestPresentMajorityDestroysNothing",
	},
	{
		"a copy leaves out what most seats disown", "copies/pull.go",
		"pl.weed(ctx, items, sent)", "pl.weed(ctx, nil, sent)",
		"TestNoSeatSpreadsAFormerGuestsRecord",
	},
	{
		"a voter sees that no better host is passed over", "reconfig/choice.go",
		"return nil, errPassedOver", "return forced, nil",
		"TestLyingProposerCannotPickItsFriends",
	},
	{
		"a stalled change does without some seats", "reconfig/stall.go",
		"if !stalled {", "if !stalled || true {",
		"TestLyingSeatsCannotStallAChange",
	},
	{
		"a write needs two admitted seats", "quorum/round.go",
		" && !r.restsOnRemoved(result.Answers)", "",
		"TestAWriteNeedsTwoAdmittedSeats",
	},
	{
		"an outside proposer drops what the partition forgot", "reconfig/install.go",
		"from, copies.Mirror, pace.Index)", "from, copies.Merge, pace.Index)",
		"TestAStewardRevivesNoForgottenWrite",
	},
	{
		"only a stranded epoch has outside proposers", "ranking/ranking.go",
		"r.Stranded(c) && ", "",
		"TestOnlyAStrandedEpochTakesOrdersFromAHostWithoutASeat",
	},
	{
		"a generation is not hurried", "reconfig/vet.go",
		"if s.hurried(st.Config, next) {", "if false {",
		"TestLyingProposerCannotHurryGenerations",
	},
	{
		"a refused choice is not proposed again", "reconfig/policy/waits.go",
		"case change.Free() && (brisk || late == 0):", "case change.Frozen() || brisk && false:",
		"TestAChangeEndsWhateverEarlierBallotsHaveLeft",
	},
	{
		"two branches become one", "reconfig/steps.go",
		"< outrunGap {", "< outrunGap || true {",
		"TestSeatVotesTwice",
	},
	{
		"a diverged disk's records are left out", "seat/start.go",
		"{ return !r.Diverged })", "{ return true })",
		"TestOldDiskRevivesNoForgottenWrite",
	},
	{
		"two majorities of an odd number share two seats", "seat/config.go",
		"if c.Strict && len(c.Seats) > Founders {", "if false {",
		"TestOneOfSevenSeatsThatForgetsAWriteMakesNoReadStale",
	},
	{
		"six homes have six seats", "seat/size.go",
		"if s.Strict && s.Homes >= WideHomes {", "if false {",
		"TestOneSeatThatForgetsAWriteMakesNoReadStale/6_homes",
	},
	{
		"voters refuse a narrow epoch while six homes are ready", "reconfig/choice.go",
		"if next.Strict && next.Narrow() &&", "if false &&",
		"TestALyingProposerGetsNoNarrowEpochWhileSixHomesAreAwake",
	},
	{
		"and take no hint for that", "reconfig/choice.go",
		"if narrows {", "if false {",
		"TestALyingProposerGetsNoNarrowEpochWhileSixHomesAreAwake",
	},
	{
		"every copied record is doubted", "copies/doubt.go",
		"return epoch.Strict || founding", "return false && founding",
		"TestNoSeatSpreadsARecordThatHadNoTicket",
	},
	{
		"an old record that one host shows waits for a second", "copies/canvass.go",
		"if !q.endorsed && !q.excluded &&", "if false && !q.excluded &&",
		"TestNoCarrierSwapsTheContentsOfAParkedWrite",
	},
	{
		"an epoch takes no write that it began without", "copies/canvass.go",
		"!q.endorsed && c.beganWithout(q)", "false && c.beganWithout(q)",
		"TestNoForgerySpreadsWhileFewSeatsCanJudgeIt/the_third_of_three_is_away,_a_failed",
	},
	{
		"an endorsement must bear its record out", "ranking/endorsers.go",
		"if !terms.SignedBy(", "if false && !terms.SignedBy(",
		"TestAnEndorsementIsNoProofOfAnotherRecord",
	},
	{
		"a version that one seat lists is left out", "history_lone.go",
		"return lone[string(v.Body)] &&", "return false && lone[string(v.Body)] &&",
		"TestNoSeatAddsAForgeryToTheHistory",
	},
	{
		"a proposer gives up a record that it cannot prove", "reconfig/install.go",
		"pr.outvotedBy(differing); outvoted {", "pr.outvotedBy(differing); false && outvoted {",
		"TestASeatThatCannotProveItsRecordStopsNoChange",
	},
	{
		"the promises must allow the value", "reconfig/proof.go",
		"if !s.allow(old, proposal, promises) &&", "if false &&",
		"TestALyingProposerHasNoSecondValueDecided/with_true",
	},
	{
		"the promises are of the value's ballot", "reconfig/proof.go",
		".To(proposal.Link.Ballot))", ")",
		"TestALyingProposerHasNoSecondValueDecided/with_the_first",
	},
	{
		"a ballot has one value", "seat/state.go",
		"if s.Accepted != nil && s.Accepted.Link.Ballot ==", "if false && s.Accepted.Link.Ballot ==",
		"TestALyingProposerHasNoSecondValueDecided/under",
	},
	{
		"a later value takes the word of two seats", "seat/promise.go",
		"ps.allow(old, next, 2)", "ps.allow(old, next, 1)",
		"TestALyingProposerHasNoSecondValueDecided/by_its",
	},
	{
		"voters ask the devices about objections", "reconfig/objections.go",
		"|| old.Narrow() ||", "|| true ||",
		"TestALyingProposerDropsNoObjection",
	},
	{
		"uptime rises no faster than time passes", "reconfig/uptime.go",
		"return named > limit &&", "return false && named > limit &&",
		"TestALyingProposerShortensNoHistory/by_whole",
	},
	{
		"and its lead is not given anew in each epoch", "reconfig/uptime.go",
		"limit = min(limit, max(allowed, counted))", "limit = min(limit, max(allowed, counted+lead))",
		"TestALyingProposerShortensNoHistory/by_an_hour",
	},
	{
		"only a frozen seat loses patience", "reconfig/steps.go",
		" && s.host.Store.Status(p).Frozen() {", " {",
		"TestALiarsQuestionUsesUpNoSeatsPatience",
	},
	{
		"a stalled change takes no one word", "reconfig/proof.go",
		"return old.Narrow() || s.host", "return true || s.host",
		"TestALyingProposerReplacesNoValueWhileItsVotersSleep",
	},
	{
		"nor does it do without holders", "reconfig/proof.go",
		"!s.takesOneWord(old) || s.contests.frozenFor(old.Partition) < holdersPatience", "s.contests.frozenFor(old.Partition) < holdersPatience",
		"TestALyingProposerThatStallsNamesNoStartThatLacksAWrite",
	},
	{
		"a ballot has one owner", "reconfig/proof.go",
		"if !old.Narrow() && !s.host.Ranking.Stranded(old) &&", "if false &&",
		"TestNoSeatProposesUnderAnothersBallot",
	},
	{
		"two proposals under one ballot show the liar up", "seat/rivals.go",
		"again && other != p.Accepted", "again && other != p.Accepted && false",
		"TestALyingProposerForksNoEpochByVotingTwice",
	},
	{
		"a member has a share of the revoked devices", "seat/shut.go",
		"listed[member] < ShutEach &&", "true &&",
		"TestOneMemberLeavesOthersRoomToShutDevicesOut",
	},
	{
		"a majority has signed for the start", "reconfig/proof.go",
		"len(holders) < old.Majority() &&", "len(holders) < 0 &&",
		"TestALyingProposerNamesNoStartThatLacksAWrite",
	},
	{
		"the next epoch takes a majority of the known one", "chains/believe.go",
		"case follows(known, chain) &&", "case false &&",
		"TestSeatsTakeNoEpochThatAMinorityOfThemHasSigned",
	},
	{
		"a seat's claim to be busy expires", "reconfig/policy/choices.go",
		"if s.Impatient {", "if false {",
		"TestOneSeatThatClaimsToBeBusyStopsNoBucket",
	},
	{
		"seats that never sleep do not park", "reconfig/choice.go",
		"o.Planner.StaysUp(o.Planned) {", "false && o.Planner.StaysUp(o.Planned) {",
		"TestOneSeatParksNoPartitionThatCanServeAllNight",
	},
	{
		"a revoked device's old certificate outweighs no majority", "copies/canvass.go",
		"q.suspect && c.isOld(q.record)", "false",
		"TestNoSeatUsesARevokedDevicesTicketLate",
	},
	{
		"a seat refuses another write under its stamp", "host/put.go",
		"return err == nil && !held.IsSameWrite(w.signed) ||", "return false && err == nil && !held.IsSameWrite(w.signed) ||",
		"TestNoReaderTakesAnotherWriteUnderATrueStamp",
	},
	{
		"the history waits for a second seat", "history_lone.go",
		"if spare || few ||", "if true || few ||",
		"TestTheHistoryWaitsWhileABareMajorityCannotJudgeAVersion",
	},
	{
		"rebooted seats disown no member's write", "copies/doubt.go",
		"q.disowned-q.rebooted >=", "q.disowned >=",
		"TestOldDisksDisownNoWrite",
	},
	{
		"a record that the seats disown ends the epoch", "copies/doubt.go",
		"pl.rules.Diverges(pl.source)", "",
		"TestSeatsAgreeThoughOneHasARevokedDevicesFailedWrite",
	},
	{
		"a change takes a majority", "seat/config.go",
		"len(live) >= c.Majority()", "len(live) >= 2",
		"TestCutOffMinorityMovesNoSeat",
	},
	{
		"a parked replica's records are pinned", "copies/pull.go",
		"tx.State().Pinned(tx.Sum())", "false",
		"TestALyingWardenNeitherEmptiesACarrierNorSeatsEmptyHosts",
	},
	{
		"a restart voter sees that the next seats hold the parked records", "reconfig/vet.go",
		"nobody := func(seat.Seat) bool { return false }", "nobody := func(seat.Seat) bool { return true }",
		"TestALyingWardenNeitherEmptiesACarrierNorSeatsEmptyHosts",
	},
	{
		"a seat parks only its own records", "reconfig/choice.go",
		"st.Blank || st.Diverged || next.Carries(st.Sum)", "true",
		"TestSeatsVoteOnlyToParkTheirOwnRecordsAtNight",
	},
	{
		"a large cooperative's epoch has six seats", "reconfig/choice.go",
		"!(seat.Scene{Homes: list.Homes}).Allows(len(seats))", "false",
		"TestALargeCooperativeHasNoEpochOfFewerThanSix",
	},
	{
		"a seat that has lost records answers nothing", "seat/state.go",
		"self) && !s.Blank && !s.Diverged", "self) && !s.Diverged",
		"TestARottenNameIsNotTakenForAbsent",
	},
	{
		"a hint is confirmed by a ping", "reconfig/probe.go",
		"old.Has(key) && !pr.host.Peers.Confirm(ctx, key)", "key.IsZero()",
		"TestHintAloneMovesNoSeat",
	},
	{
		"a device takes no less than it has seen from most seats", "marks.go",
		"if m.metBy(result.Answers) ||", "if true ||",
		"TestAMajorityOfSeatsHidesNoWriteFromADeviceThatHasSeenIt",
	},
	{
		"a device waits for a seat that has what it has seen", "client.go",
		" && (!insists || least.metBy(answers))", "",
		"TestADeviceWaitsForASeatThatHasItsOwnWrite",
	},
	{
		"a read writes back", "client.go",
		"len(holders) < result.Quorum()", "len(holders) == 0",
		"TestReadsAndListingsNeverGoBack/get",
	},
	{
		"a listing is confirmed by a majority", "sighting.go",
		"return seats >= s.majority", "return seats > 0",
		"TestAFollowerMissesNoWriteThatMostOfItsSeatsLack",
	},
	{
		"tombstones are kept", "store/write.go",
		"	row := t.Row(key)\n",
		"	row := t.Row(key)\nif s, _ := record.Decode(item.Body); s.Record.Entry.Deleted { item = record.Item{Key: key} }\n",
		"TestDeletedStaysDeletedWhenASleeperReturns",
	},
	{
		"an expired generation cannot commit", "host/put.go",
		"len(w.signed.Record.Uploads) > 0 ||", "false ||",
		"TestGatewaySleepsBeforeItsCommit",
	},
	{
		"a seat move keeps the generation", "seat/config.go",
		"if c.Due(awake, length) {", "if true {",
		"TestLongUploadSurvivesSeatMoves",
	},
	{
		"a released upload is kept for a generation", "store/uploads.go",
		"|| !released.IsZero()", "|| released.Tie > 0",
		"TestCopyOfASourceThatIsThenDeleted",
	},
	{
		"garbage takes every seat", "garbage.go",
		"Unanimous: true", "Unanimous: false",
		"TestWriteOnOneSeatKeepsItsBlocks",
	},
	{
		"a newcomer drops what the partition forgot", "reconfig/steps.go",
		"mode := copies.Mirror", "mode := copies.Merge",
		"TestForgottenWriteDoesNotReturnWithItsSeat",
	},
	{
		"a seat reads the policy before it denies", "host/policy.go",
		"if !errors.Is(err, refusal(wire.Denied)) {", "if true || !errors.Is(err, refusal(wire.Denied)) {",
		"TestSeatThatMissedAGrant",
	},
	{
		"an endorsement in place of a certificate grows stale", "host/cert.go",
		"> wire.Leeway:", "> wire.Leeway && false:",
		"TestAnEndorsementStandsForATicketOnlyAsFarAsItCan/an_old",
	},
	{
		"a write needs the promises of a majority", "host/cert.go",
		"if len(cert.Pledges) < config.Majority() {", "if len(cert.Pledges) < 1 {",
		"TestOneSeatsPromiseIsNoTicket",
	},
	{
		"a record says of its making what the seats saw", "host/cert.go",
		"if !cert.Attests(", "if false && !cert.Attests(",
		"TestSeatsRefuseARecordThatLiesAboutItsMaking",
	},
	{
		"a record that loses is kept", "store/write.go",
		"t.Keep(t.Item(held))", "",
		"TestHistoryIsPagedWithinAName",
	},
	{
		"the next seats keep what a voter's record has lost to", "copies/pull.go",
		"pl.mode = Gather", "",
		"TestALyingProposerCannotLeaveTheLoserOut",
	},
	{
		"a raised floor drops no live record", "copies/expiry.go",
		"tx.Keep(item)", "",
		"TestRaisingTheFloorDestroysNothing",
	},
	{
		"only the phrase shortens the past", "record/forget.go",
		"|| !f.SignedBy(recovery, bucket)", "",
		"TestOnlyThePhraseShortensThePast",
	},
	{
		"only a seat says since when a record is kept", "copies/pull.go",
		"pl.mode == Gather || pl.keepsLosers(tx.State())", "true",
		"TestAStandbyThatWasAwayComesToTheSeatsDigest",
	},
	{
		"a reservation is remembered", "host/reserve.go",
		"if stamp.Compare(highest) > 0 {", "if false {",
		"TestAFailedWriteNeverReplacesALaterOne",
	},
	{
		"a policy yields to a higher reservation", "host/reserve.go",
		"q.Barriers || q.Name.Guarded()", "q.Barriers",
		"TestAPolicyIsRefusedOnceAnotherIsReserved",
	},
	{
		"a put does not pass a barrier", "host/put.go",
		"reply.Outranked = r.barred(tx, w.item);", "reply.Outranked = false;",
		"TestNoPlainWriteComesBetweenASwapAndItsParent/before",
	},
	{
		"a conditional record is a barrier", "store/barriers.go",
		" || decodeBody(t.Item(held)).Record.Exact", "",
		"TestNoPlainWriteComesBetweenASwapAndItsParent/after",
	},
	{
		"a kept conditional record is a barrier", "store/barriers.go",
		"if r.Exact {", "if false {",
		"TestNoPlainWriteComesBetweenASwapAndItsParent/once_that_is_replaced",
	},
	{
		"a fleeting record leaves its barrier in memory", "host/barriers.go",
		" && stored.Lasts()", "",
		"TestNoPlainWriteComesBetweenASwapAndItsParent/once_a_fleeting",
	},
	{
		"a write-back does not pass a barrier", "host/put.go",
		"r.KeepsOut(tx, w.item) || r.barred(tx, w.item) || ", "",
		"TestAFailedWriteIsNotSeenAndThenSwappedOver/by_a_reader",
	},
	{
		"catching up does not pass a barrier", "copies/pull.go",
		", pl.barred(tx, item)", "",
		"TestAFailedWriteIsNotSeenAndThenSwappedOver/by_catching_up",
	},
	{
		"a barrier that stays ends its epoch", "host/barriers.go",
		">= barrierPatience {", ">= barrierPatience && false {",
		"TestAFailedWriteIsNotSeenAndThenSwappedOver/by_a_reader",
	},
	{
		"a conditional record stays in its epoch", "write.go",
		"d.Exact || ", "",
		"TestASwapIsComparedAgainInTheNextEpoch",
	},
	{
		"a higher record does not stand for a conditional one", "host/put.go",
		"w.signed.Record.Exact || r.copier", "r.copier",
		"TestAReaderReturnsNoSwapThatItsEpochDropped",
	},
	{
		"a higher record does not stand for a doubted one", "host/put.go",
		"Exact || r.copier.Doubts(tx, w.item)", "Exact",
		"TestALaterWriteOnOneSeatCoversNoForgery",
	},
	{
		"a refusal rests on a majority", "update.go",
		"len(holders) >= b.held.Quorum()", "len(holders) > 0",
		"TestARefusalRestsOnARecordThatAMajorityHas",
	},
	{
		"a writer finds itself in the trail", "update.go",
		"current.Includes(u.ID); done {", "current.Includes(u.ID); done && false {",
		"TestASwapThatTookEffectIsNotRefused/swaps",
	},
	{
		"a trail that ends too soon proves nothing", "update.go",
		"if current.Recalls(first) {", "if true {",
		"TestASwapThatTookEffectIsNotRefused/a_plain",
	},
	{
		"a replaced conditional write stays in doubt", "trace.go",
		"if u.Unconditional {", "if true {",
		"TestAGuestsRetryLearnsWhatBecameOfItsFirstAttempt",
	},
	{
		"a barrier stays once its record is sent", "update.go",
		"b.spent, b.ended = true, true\n\tu.sent", "u.sent",
		"TestTheBarOfARecordThatWasSentStays",
	},
	{
		"a batch's pledges are signed", "host/batch.go",
		"if !r.promisesOf(", "if false && !r.promisesOf(",
		"TestABatchsTicketIsGoodOnlyForWhatAMajoritySigned",
	},
	{
		"a batch's pledge is for one stamp", "host/batch.go",
		" && claim.Stamp == item.Stamp", "",
		"TestABatchsTicketIsGoodOnlyForWhatAMajoritySigned",
	},
	{
		"each write of a batch has its own answer", "batch.go",
		"return !a.Body[p.at]", "return false",
		"TestEachWriteOfABatchHasItsOwnOrderAndAnswer",
	},
	{
		"a seat does not answer for a name that it has merged", "host/policy.go",
		" && tx.AsFrozen(id, r.only)", "",
		"TestSeatsThatHaveMergedAnswerOnlyForOtherNames",
	},
	{
		"a write that is read is kept", "host/put.go",
		" && !missed {", " && (missed || !missed) {",
		"TestAWriteThatWasReadStaysInTheHistory",
	},
	{
		"a write-back is taken from a seat", "host/put.go",
		"!bytes.Equal(held.Body, w.item.Body)", "!bytes.Equal(held.Key.Name[:], w.item.Key.Name[:])",
		"TestWriteBackNeedsASeatThatHoldsTheRecord",
	},
	{
		"seats refuse a device that their epoch shuts out", "host/policy.go",
		" && !tx.State().Config.ShutsOut(r.from)", " && true",
		"TestSeatsThatHaveNotHeardOfARevocationRefuseADeviceThatIsShutOut/owner",
	},
	{
		"a device stays shut out", "seat/state.go",
		"!old.keepsShut(next)", "false",
		"TestALyingProposerLetsNoDeviceBackIn",
	},
}
