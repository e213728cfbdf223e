// What the page uses of the node's routes. The Go types of packages api, control and files say what the fields mean.

type None = Record<string, never>;
type Path = { bucket: string; key: string };
type Scope = Path & { prefix: boolean };
type Named = { name: string };
type Pasted = { text: string };

type Bucket = {
  name: string;
  shared: boolean;
  owner?: string;
  owner_gone?: boolean;
  rights?: "none" | "read" | "write";
};
type Facts = { taken?: string; seconds?: number; plain?: boolean };
/** Only a timeline's have facts, and say whether they have been seen and have had their tiles made. */
type StoredFile = Facts & {
  key: string;
  size: number;
  modified: string;
  etag: string;
  media?: string;
  already?: boolean;
  seen?: boolean;
  made?: boolean;
};
type DiskEntry = Named & { path: string; size: number; is_folder?: boolean; unfit?: string };
type DiskFolder = Named & { entries: DiskEntry[] };
type Tally = { files: number; bytes: number };
type Changed = Tally & { unshown: number };
type Usage = Tally & { largest: (Tally & Named)[] };
type Use = {
  objects: number;
  bytes: number;
  versions_bytes: number;
  unfinished_bytes: number;
  tiles_bytes: number;
  used_bytes: number;
  kept_bytes: number;
  estimated?: boolean;
};
type BucketUse = Use &
  Named & { shared?: boolean; owner_gone?: boolean; deleted?: boolean; failure?: string; plain?: string };
type Store = Answer & {
  known: boolean;
  room_bytes: number;
  used_bytes: number;
  quota_bytes: number;
  share_bytes: number;
};
type Need = Answer & { kind: string; title: string; subjects?: string[] };

type LargeChange = {
  bucket: string;
  author: unknown;
  by: string;
  began: string;
  ended: string;
  percent: number;
  deleted: number;
  overwritten: number;
};
type Loss = { key: string; time: string; deleted: boolean; size: number; days_left: number; by: string };
type Burst = { first: string; kind: string; by: string; objects: number; folders?: number };
type Write = {
  time?: string;
  kind: string;
  by: string;
  size: number;
  deletes?: boolean;
  unreadable?: boolean;
  aside?: boolean;
};
type UndoTally = { objects: number; versions?: number; folders?: number; bytes: number; first: string[] | null };
type UndoAction = "undelete" | "revert" | "remove" | "missing" | "expired";
type UndoPlan = {
  objects: Partial<Record<UndoAction, UndoTally>> | null;
  earlier: UndoTally;
  unseen: UndoTally;
  unshown: UndoTally;
  unsure?: UndoTally;
  bucket_changed?: boolean;
  rules_stay?: boolean;
  makes_bucket?: boolean;
  lists_bucket?: boolean;
  mends_list?: boolean;
  switches_versioning?: boolean;
  switches_locking?: boolean;
  settings?: number;
  long_ago?: boolean;
};

type Person = { key: string; name: string; label: string };
type Member = Person & {
  standing: string;
  you: boolean;
  keeps_home: boolean;
  laptops: number;
  gives: number;
  deputy?: Person;
};
type Motion = { id: string; kind: number; subject?: string; text: string; caution?: string };
type Standing = Motion & {
  carried: boolean;
  overruled: boolean;
  by_mandate?: boolean;
  votes: number;
  threshold: number;
  wanting: number;
  homes: number;
  homes_needed: number;
  seniors_instead: number;
  voters?: string[];
  objectors?: string[];
  yours?: "for" | "against";
};
type Ballots = { motions: Motion[] | null };
type Cooperative = {
  threshold: number;
  quota: number;
  members: Member[];
  motions: Standing[] | null;
  mandate?: { volunteers: Person[]; needed: number; homes: number; weeks: number };
};
type Device = { key: string; name: string; laptop: boolean; capacity?: number };
type Sighting = { known: string; answered?: string };
type ListedDevice = Device & { standing: string; this: boolean; ordered?: boolean; keeper?: Person };
type Access = { all: boolean; member?: Person; write: boolean };
type ShareRequest = { bucket: string; member?: string; members?: string[]; all?: boolean; write?: boolean };
type List = Named & { members: Person[] };
type Offer = { owner: Person; bucket: string; write: boolean; code: string };
type SharedBucket = { bucket: string; access: Access[] | null; spoilt?: boolean };
type KeyTerms = { label: string; bucket?: string; read_only?: boolean; group?: string };
type Answer = { level: "good" | "notice" | "trouble"; text: string };

type Ref = { repository: string; id: string };
type Snapshot = Ref & {
  time: string;
  hostname: string;
  complete: boolean;
  damaged?: boolean;
  doubted?: boolean;
  unverified?: boolean;
  pinned?: boolean;
  top: string;
};
type Restored = {
  into: string;
  unfinished?: boolean;
  missing?: { path: string; why: string }[];
  met_damage?: boolean;
  bare?: number;
};
type BackedUp = { name: string; path: string; type: string; size: number };
type Lending = {
  offered_bytes: number;
  held_bytes: number;
  served_bytes: number;
  rest?: "metered" | "battery" | "shared_line";
};
type BackupState = {
  repository: string;
  folders: string[] | null;
  skipped: string[] | null;
  outside?: string[];
  every_hours: number;
  stored?: string;
  checked?: string;
  doing?: string;
  percent?: number;
  waiting?: boolean;
  verdict?: Answer;
};
type Phone = { name: string; url: string; used: boolean; served: boolean };

type Progress = {
  stage: "new" | "stopped" | "waiting" | "member" | "laptop";
  device?: string;
  member?: string;
  donated?: boolean;
  trouble?: string;
  code?: string;
  online?: boolean;
  votes?: number;
  needed?: number;
  unproven?: boolean;
};
type SetupRequest = Pasted & {
  name?: string;
  device?: string;
  listen?: string;
  starts?: boolean;
  s3?: string;
  gift?: { capacity: number };
};
type Setup = [SetupRequest, { cooperative?: string }, { unreached?: string }];

/** Each is a request and its reply. */
interface Questions {
  stage: [None, Progress];
  "setup/unproven": [None, boolean];
  changes: [None, { found: LargeChange[] | null; complete: boolean }];
  "changes/meant": [{ bucket: string; author: unknown; until: string }, None];
  "devices/seen": [None, Record<string, Sighting>];
  "roster/heard": [None, string[] | null];
  start: [None, None];
  autostart: [None, boolean];
  "autostart/enable": [None, string];
  "awake/allow": [None, string];
  needs: [None, { list: Need[] }];
  usage: [None, { store: Store; promise: string; yours?: { total: Use; buckets: BucketUse[] } }];
  ticket: [None, { code: string; home_only: boolean }];
  members: [None, Cooperative];
  groups: [None, Groups];
  "group/find": [Named, Person];
  "bucket/unshare": [ShareRequest, None];
  upgrade: [None, Upgrades];
  devices: [None, ListedDevice[] | null];
  keys: [None, (KeyTerms & { id: string })[] | null];
  gateway: [Named, { endpoint: string; key: { id: string; secret: string }; certificate?: string[]; plain?: string }];
  access: [{ bucket: string }, Access[] | null];
  lists: [None, List[]];
  "lists/save": [Named & { members: string[] }, None];
  offers: [None, Offer[] | null];
  "offers/decline": [Pasted, None];
  "guests/plan": [None, { buckets: SharedBucket[] | null; failure?: string }];
  "guests/confirm": [SharedBucket[], None];
  "guests/exposed": [None, string[] | null];
  history: [Scope, { bucket_deleted?: boolean; bursts?: Burst[]; writes?: Write[] }];
  "history/buckets": [None, string[] | null];
  "history/losses": [Scope, { latest: Loss[]; cut?: boolean }];
  lending: [None, Lending];
  "lending/change": [number, Lending];
  backup: [None, BackupState];
  "backup/release": [Ref, unknown];
  "backup/usual": [None, string[]];
  "backup/restic": [None, None];
  "backup/browse": [string, { path: string; parent: string; folders: string[] }];
  "backup/change": [
    { add?: string[]; skip?: string[]; remove?: string[]; every_hours?: number; take_over?: string; now?: true },
    unknown,
  ];
  "backup/list": [None, { snapshots: Snapshot[]; failure?: string }];
  "backup/files": [Ref & { path: string }, BackedUp[]];
  phones: [None, { added: Phone[] | null; addresses: string[] | null }];
  "phones/add": [Named & { address: string }, { link: string; qr: string; fingerprint: string }];
  "phones/revoke": [string, None];
  "disk/list": [string, DiskFolder];
  "disk/subfolder": [string, DiskFolder];
  "disk/find": [string, string];
  "files/buckets": [None, Bucket[]];
  "files/buckets/make": [{ bucket: string }, None];
  "files/buckets/remove": [{ bucket: string }, None];
  "files/list": [Path & { after?: string; search?: string }, { folders: string[]; files: StoredFile[]; next?: string }];
  "files/usage": [Path, Usage];
  "files/link": [Path & { etag?: string; chosen?: string[]; save: boolean }, string];
  "files/timeline": [Path, { moments: StoredFile[]; others: number; cut?: boolean }];
  "files/mark": [Path, string];
  "files/tiles/keep": [Facts & { bucket: string; etag: string; thumbnail?: string; preview?: string }, None];
  "files/tiles/remove": [{ bucket: string }, None];
}

type NewKeys = { ended?: Motion[]; ended_releases?: unknown[]; exposed?: string; groups?: Person[] };
type ManagedGroup = Person & { managers: Person[]; shares: number; quota: number; yours: boolean; expelled?: boolean };
type Proposal = Motion & { author: Person; awaited?: Person[]; managers: number; waits_for_you: boolean };
type Groups = { groups: ManagedGroup[]; proposals: Proposal[] };
type TermPlan = { group: Person; founding: boolean; managers: Person[]; leaving?: Person[]; forgetter?: Person };
type GroupNews = { group: Person; waiting?: Proposal; new_keys?: boolean; exposed?: string };
type LaptopsPlan = { laptops: Device[] | null; already: Device[] | null };

/** Each is a request, its plan and its result. */
interface Actions {
  "setup/join": Setup;
  "setup/recover": Setup;
  "setup/donate": Setup;
  vouch: [Pasted, Ballots & { newcomers?: (Named & { already?: Person; namesakes?: Person[] })[] }, unknown];
  expel: [Named, Ballots & { laptops: Device[] | null; kept_weeks: number; guest_weeks: number }, unknown];
  object: [{ motions: string[] }, Ballots, unknown];
  withdraw: [{ motions: string[] }, Ballots, unknown];
  quota: [{ bytes?: number; automatic?: boolean }, Ballots, unknown];
  host: [{ stay_awake?: boolean }, unknown, { stay_awake: boolean }];
  "home/deputy": [Named, { deputy?: Person; returning?: Device[] }, unknown];
  "home/add": [Named, Ballots, unknown];
  share: [ShareRequest, Access, string];
  unshare: [ShareRequest, Access & { still_all?: boolean }, None];
  accept: [Pasted, { owner: Person; bucket: string }, string];
  "device/add": [Pasted, LaptopsPlan, unknown];
  "device/retire": [{ name: string; off?: boolean }, { laptop: Device; retire: boolean }, None];
  "device/revoke": [Named, { device: Device }, NewKeys];
  "device/rekey": [None, unknown, NewKeys];
  "group/found": [Named & { managers: string[] }, TermPlan, GroupNews];
  "group/managers": [{ group: string; add: string[]; remove: string[] }, TermPlan, GroupNews];
  "group/sign": [Named, TermPlan, GroupNews];
  "group/renew": [Named, unknown, GroupNews];
  "group/quota": [{ group: string; shares: number }, { to: number }, unknown];
  "rescue/proceed": [None, { restores: number }, None];
  "phrase/check": [None, { member: Person }, None];
  "phrase/sheets": [None, { member: Person }, string[]];
  "key/add": [KeyTerms, KeyTerms, { id: string }];
  "key/remove": [Named, KeyTerms, { unconfirmed?: boolean }];
  "upgrade/vote": [{ hash: string; withdraw?: boolean }, { release: Release }, unknown];
  "upgrade/install": [None, { to: Release; laptop: boolean }, None];
  "upgrade/follow": [{ follow: boolean }, unknown, None];
}

/** So is each of these. */
interface Jobs {
  undo: [Scope & { to: string }, UndoPlan, UndoPlan];
  "backup/restore": [Ref & { path: string }, Tally & { into: string; damaged?: boolean }, Restored];
  "files/change": [{ bucket: string; keys: string[]; to?: string; into?: Path }, Tally & { joins?: boolean }, Changed];
}

type Needs = "nothing" | "consent" | "own phrase" | "any phrase" | "new phrase";
type Planned<Plan> = { plan: Plan; digest: string; needs?: Needs; phrase?: string };
type Done<Result> = { result: Result; unheard?: boolean; failure?: string };
type Release = { version: string; hash: string };
type ReleaseVotes = Release & { mine: boolean; may_vote: boolean; homes: number; needed: number; carried: boolean };
type Upgrades = {
  running: string;
  due: boolean;
  agreed: boolean;
  laptop: boolean;
  follows: boolean;
  advice?: string;
  releases: ReleaseVotes[] | null;
};
type ReportedLaptop = Named & {
  awake: boolean;
  gone: boolean;
  doubted: boolean;
  disk_fault?: string;
  other_protocol?: number;
  last_seen?: string;
  used_bytes: number;
  offered_bytes: number;
};
type Visit = { keeper: string; deputy?: string; level: Answer["level"]; reasons: string[] };
type StatusReport = {
  data?: Answer & { used_bytes: number };
  needs: { list: Need[]; unknown?: string[] };
  homes: (Named & { laptops: ReportedLaptop[] })[] | null;
  visits: Visit[];
  self: { disk?: { used_bytes: number; offered_bytes: number }; may_go_off?: { level: string; text: string } };
  answers: (Answer & { id: string; question: string })[];
};

// The page's own.
type Child = Node | string | false | null | undefined | Child[];
type View = "rows" | "tiles" | "timeline";
type Place = { screen: string; bucket?: string; key?: string; search?: string; view?: View; snapshot?: Snapshot };
/** A folder, or a file. Its time is set while it is sorted by that. */
type Item = { key: string; file?: StoredFile; time?: number };
/** Some items that follow each other. The grid sets top. */
type Group = { first: number; count: number; title?: string; label?: string; top?: number };
/** What a browser has made of a photo or a film, or why it could make nothing. */
type Made = { facts: Facts; thumbnail?: Blob; preview?: Blob; why?: Error };
/** With maxPixels, the decoder makes a picture of a HEIC file. Without, it finds a photo's date. */
type DecoderJob = { file: Blob; maxPixels?: number };

interface Window {
  trustedTypes?: { createPolicy<Rules>(name: string, rules: Rules): Rules };
}
