// Names come from other members, so everything reaches the page as text. Its policy refuses HTML strings.

// A report asks every laptop, so a large cooperative is asked less often, and a hidden tab not at all.
const leastGap = 10_000;
const gapPerLaptop = 500;

const byId = (id) => document.getElementById(id);
let timer;
let latest;

function add(parent, name, attributes = {}, text = "") {
  const element = document.createElement(name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.textContent = text;
  return parent.appendChild(element);
}

function size(bytes) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${Number((bytes / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

function ago(time, now) {
  const seconds = Math.max(1, (new Date(now) - new Date(time)) / 1000);
  const [unit, length] = [["day", 86400], ["hour", 3600], ["minute", 60]].find(([, length]) => seconds >= 2 * length) ?? ["second", 1];
  return new Intl.RelativeTimeFormat("en").format(-Math.round(seconds / length), unit);
}

function showData(data) {
  byId("data").hidden = !data;
  if (!data) return;
  const [verdict] = data.text.match(/^[^.:]*/);
  byId("data").className = `answer ${data.level}`;
  byId("verdict").textContent = verdict;
  say(byId("data").querySelector(".text"), data.text.slice(verdict.length + 2).replace(/^./, (first) => first.toUpperCase()));
  byId("waiting").replaceChildren();
  for (const waiting of data.waiting ?? []) add(byId("waiting"), "li", {}, `${waiting.object} waits for ${waiting.laptops.join(", ")}`);
  const used = data.used_bytes ?? data.bytes;
  byId("quota").querySelector("meter").value = used / data.quota_bytes || 0;
  byId("quota").querySelector("span").textContent = `${size(used)} of your quota of ${size(data.quota_bytes)}`;
}

// The node marks commands with backticks.
function say(element, text) {
  element.replaceChildren();
  text.split("`").forEach((part, i) => (i % 2 ? add(element, "code", {}, part) : element.append(part)));
}

function addCard(parent, title, { level, text }) {
  const card = add(parent, "section", { class: `answer ${level}` });
  add(card, "h2", {}, title);
  say(add(card, "p"), text);
  return card;
}

function showAnswers({ answers, needs }) {
  byId("needs").replaceChildren();
  for (const need of needs.list) addCard(byId("needs"), need.title, need);
  byId("answers").replaceChildren();
  for (const answer of answers.filter(({ text }) => !needs.list.some((need) => need.text === text))) {
    addCard(byId("answers"), answer.question, answer).id = answer.id;
  }
}

function stateOf(laptop) {
  if (laptop.gone) return ["lost", "lost"];
  if (laptop.doubted) return ["lost", "doubted"];
  if (laptop.disk_fault) return ["lost", "sick disk"];
  if (laptop.other_protocol) return ["asleep", "other version"];
  return laptop.awake ? ["awake", "awake"] : ["asleep", "asleep"];
}

// A home counts for one copy however many laptops it has, so the picture is of homes. The worst come first.
function showHomes({ homes, time }) {
  const words = byId("search").value.toLowerCase().split(/\s+/);
  const share = (home, kind) => home.laptops.filter((laptop) => stateOf(laptop)[0] === kind).length / home.laptops.length;
  byId("town").replaceChildren();
  byId("laptops").replaceChildren();
  for (const home of homes.toSorted((a, b) => share(b, "lost") - share(a, "lost") || share(a, "awake") - share(b, "awake"))) {
    const box = add(byId("town"), "span", { title: home.name });
    let first = true;
    for (const laptop of home.laptops) {
      const [kind, state] = stateOf(laptop);
      const found = words.every((word) => `${home.name} ${laptop.name} ${state}`.toLowerCase().includes(word));
      add(box, "i", { class: found ? kind : `${kind} other`, title: `${home.name}: ${laptop.name}, ${state}` });
      if (!found) continue;
      const row = add(byId("laptops"), "tr", { class: first ? `${kind} first` : kind });
      const seen = laptop.awake ? "now" : laptop.last_seen ? ago(laptop.last_seen, time) : "unknown";
      for (const text of [first ? home.name : "", laptop.name, state, seen]) add(row, "td", {}, text);
      add(row, "td", { class: "number" }, laptop.awake ? size(laptop.used_bytes) : "?");
      add(row, "td", { class: "number" }, size(laptop.offered_bytes));
      first = false;
    }
  }
}

function show(report) {
  const { name, retiring, mesh, s3_endpoint: s3, disk } = report.self;
  const facts = [name, mesh.address, s3 && `S3 at ${s3}`, disk && `holds ${size(disk.used_bytes)} of ${size(disk.offered_bytes)}`, retiring && "retiring"];
  byId("device").textContent = facts.filter(Boolean).join(" · ");
  byId("time").textContent = `Checked at ${new Date(report.time).toLocaleTimeString()}`;
  showData(report.data);
  byId("quota").hidden = !report.answers.some(({ id }) => id === "room"); // the buckets could not be counted
  showAnswers(report);
  showHomes((latest = report));
  document.querySelector("main").hidden = false;
}

async function fetchReport() {
  if (location.hash) {
    sessionStorage.token = location.hash.slice(1);
    history.replaceState(null, "", location.pathname);
  }
  const headers = { Authorization: `Bearer ${encodeURIComponent(sessionStorage.token)}` };
  const response = await fetch("/v1/status", { headers, cache: "no-store" }).catch(() => {
    throw new Error("The node is not answering. Once it runs, `keyroute status` prints this page's new link.");
  });
  if (response.status === 401) throw new Error("Open the whole link that `keyroute status` prints. It changes when the node restarts.");
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function refresh() {
  clearTimeout(timer);
  byId("again").disabled = true;
  let gap = leastGap;
  let problem = "";
  try {
    const report = await fetchReport();
    show(report);
    gap = Math.max(gap, gapPerLaptop * report.awake.laptops);
  } catch (error) {
    problem = error.message;
    if (document.querySelector("main").hidden) byId("time").textContent = "";
  }
  say(byId("problem"), problem);
  byId("problem").hidden = !problem;
  document.querySelector("main").classList.toggle("stale", Boolean(problem));
  byId("again").disabled = false;
  clearTimeout(timer);
  timer = setTimeout(() => requestAnimationFrame(refresh), gap); // frames do not come while the tab is hidden
}

byId("again").addEventListener("click", refresh);
byId("search").addEventListener("input", () => showHomes(latest));
addEventListener("hashchange", refresh);
refresh();
