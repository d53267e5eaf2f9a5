// Everything shown came from strangers, so it only ever enters the page as text.
const refreshMs = 2000, silenceMs = 15000, listed = 100, centre = 640, arcRadius = 470, peerRadius = 530;
const worstFirst = ["out", "silent", "at_risk"];
const $ = id => document.getElementById(id);
const palette = getComputedStyle(document.documentElement);
const colour = name => palette.getPropertyValue("--" + name);
const count = (n, noun) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;

let ring, chosen, cohort;

// The token comes after the #, which is never sent, and leaves the address bar at once.
function takeToken() {
  if (location.hash.startsWith("#token=")) sessionStorage.token = decodeURIComponent(location.hash.slice(7));
  history.replaceState(null, "", location.pathname);
}

async function get(path) {
  // A header holds bytes, and fetch throws at any other character.
  const token = String.fromCharCode(...new TextEncoder().encode(sessionStorage.token));
  const response = await fetch("v1/" + path, {headers: {Authorization: "Bearer " + token}, signal: AbortSignal.timeout(silenceMs)});
  const refused = response.status === 401;
  $("login").hidden = !refused;
  document.querySelector("main").hidden = refused;
  const body = await response.json();
  if (!response.ok) throw new Error(refused ? "Enter the gateway's token." : body.detail);
  return body;
}

async function attempt(work) {
  try {
    await work();
    $("problem").hidden = true;
  } catch (error) {
    $("problem").textContent = error instanceof TypeError || error instanceof DOMException ? "The gateway does not answer. What is shown may be old." : error.message;
    $("problem").hidden = false;
  }
}

function element(tag, children, properties) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

function size(bytes) {
  const power = Math.min(Math.floor(Math.log10(bytes || 1) / 3), 6);
  return `${+(bytes / 1000 ** power).toPrecision(3)} ${["", ..."kMGTPE"][power]}B`;
}

const whole = n => Math.round(n).toLocaleString("en");
const rate = load => `${whole(load.writes_per_s)} writes and ${whole(load.reads_per_s)} reads a second`;
const waits = load => `writes wait ${whole(load.wait_p50_ms)} ms, or ${whole(load.wait_p99_ms)} at p99`;
const why = arc => arc.why.map(({cause, detail}) => `; ${cause}: ${detail}`).join("");

// An arc's name is its leading bits and a star. Places are fractions of the way round.
function span(arc) {
  const bits = arc.slice(0, -1), width = 2 ** -bits.length;
  return {start: parseInt(bits || "0", 2) * width, width};
}
const placeOf = position => parseInt(position, 16) / 2 ** 64;
const positionAt = place => Math.floor(place * 2 ** 32).toString(16).padStart(8, "0") + "00000000";

function draw() {
  const pen = $("ring").getContext("2d"), angle = place => (place - 0.25) * 2 * Math.PI;
  const band = ({start, width}, radius, thickness, name, least = 0) => {
    const grow = Math.max(least - width, 0) / 2;
    pen.beginPath();
    pen.arc(centre, centre, radius, angle(start - grow), angle(start + width + grow));
    Object.assign(pen, {lineWidth: thickness, strokeStyle: colour(name)}).stroke();
  };
  pen.clearRect(0, 0, 2 * centre, 2 * centre);
  const gap = ring.arcs.length <= 256 ? 0.001 : -0.0002;
  // Trouble goes on top, and wide enough to see among thousands of arcs.
  for (const state of ["healthy", ...worstFirst.toReversed()]) {
    for (const arc of ring.arcs.filter(arc => arc.state === state)) {
      const {start, width} = span(arc.arc);
      band({start: start + gap / 2, width: width - gap}, arcRadius, 70, state, state === "healthy" ? 0 : 0.0015);
    }
  }
  for (const arc of ring.arcs) if (arc.copying) band(span(arc.arc), arcRadius - 52, 20, "copying", 0.0015);

  const unit = Math.min(24, 90 / Math.max(...ring.bins.map(([up, down]) => up + down)));
  ring.bins.forEach(([up, down], i) => {
    const bin = {start: i / ring.bins.length, width: 1 / ring.bins.length}, least = ring.peers < 500 ? 0.003 : 0;
    if (up) band(bin, peerRadius + unit * up / 2, unit * up, "peer", least);
    if (down) band(bin, peerRadius + unit * (up + down / 2), unit * down, "out", least);
  });
  if (cohort) {
    band(span(cohort.arc), arcRadius - 80, 20, "chosen", 0.006);
    for (const member of membersOf(cohort)) band({start: placeOf(member.position), width: 0}, peerRadius - 12, 16, "chosen", 0.003);
  }
  const troubled = ring.arcs.filter(arc => arc.state !== "healthy").length;
  Object.assign(pen, {textAlign: "center", fillStyle: colour("chosen"), font: "600 64px system-ui, sans-serif"});
  pen.fillText(count(ring.peers, "peer"), centre, centre - 10);
  pen.font = "40px system-ui, sans-serif";
  pen.fillText(`${(ring.arcs.length - troubled).toLocaleString("en")} of ${count(ring.arcs.length, "arc")} healthy`, centre, centre + 56);
}

// list keeps its buttons while nothing changes, so that the keyboard's place is not lost.
function list(id, arcs, describe) {
  const lines = arcs.slice(0, listed).map(arc => [arc.arc, ...describe(arc)]), signature = arcs.length + lines.join();
  if ($(id).signature === signature) return;
  $(id).signature = signature;
  $(id).replaceChildren(...lines.map(([arc, mark, text]) => element("li", [
    element("span", [], {className: mark}),
    element("button", [arc], {onclick: () => choose(positionAt(span(arc).start))}), text])));
  if (arcs.length > listed || !arcs.length) $(id).append(element("li", [arcs.length ? `and ${arcs.length - listed} more` : "None."]));
}

function showRing() {
  const risks = ring.arcs.filter(arc => arc.state !== "healthy"), copies = ring.arcs.filter(arc => arc.copying);
  risks.sort((a, b) => worstFirst.indexOf(a.state) - worstFirst.indexOf(b.state) || a.up - a.need - (b.up - b.need));
  const oldest = ring.arcs.reduce((age, arc) => Math.max(age, arc.age_s), 0);
  $("summary").textContent = [
    `${count(ring.peers, "peer")} in cohorts, ${ring.peers_down.toLocaleString("en")} down`,
    `${count(ring.arcs.length, "arc")}, ${risks.length} at risk`,
    size(ring.arcs.reduce((sum, arc) => sum + arc.bytes, 0)),
    ring.complete ? `up to ${oldest} s old` : "still on the first trip round",
  ].join(" · ");
  list("risks", risks, arc => [arc.state, arc.state === "silent" ? "no holder answers" : `${arc.up} of ${arc.voters} voters up, ${arc.need} needed`]);
  list("busiest", ring.busiest, arc => [arc.why.length ? "at_risk" : "healthy", rate(arc.load) + why(arc)]);
  list("slowest", ring.slowest, arc => [arc.why.length ? "at_risk" : "healthy", waits(arc.load) + why(arc)]);
  list("copies", copies, arc => ["copying", `${size(arc.bytes)} to ${count(arc.copying, "peer")}`]);
  draw();
}

function membersOf(arc) {
  const role = (members, name) => (members ?? []).map(member => ({...member, role: member.id === arc.coordinator ? "coordinator" : name}));
  return [...role(arc.voters, "voter"), ...role(arc.standbys, "standby")].sort((a, b) => (b.role === "coordinator") - (a.role === "coordinator"));
}

async function showCohort() {
  const asked = chosen, arc = await get("arcs/" + asked.position);
  if (asked !== chosen) return;
  cohort = arc;
  const members = membersOf(arc), copying = arc.copying ?? [];
  $("detail").hidden = false;
  $("title").textContent = (asked.key === undefined ? "Arc " : `“${asked.key}” is in arc `) + arc.arc;
  $("facts").textContent = !arc.reporter ? `Epoch ${arc.epoch}. No holder answers.` :
    `Epoch ${arc.epoch}, height ${arc.height}, ${size(arc.bytes)}: ${arc.state.replace("_", " ")}${arc.current ? "" : ", catching up"}, says ${arc.reporter.slice(0, 8)}.`;
  const load = arc.load;
  $("load").textContent = !arc.reporter ? "" : rate(load) + (!load.wait_p99_ms ? "." :
    `; ${waits(load)}. On average: ${whole(load.queue_ms)} ms in the queue, ${whole(load.rounds_ms)} in rounds, and ${whole(load.sync_ms)} for a sync.`);
  const joining = copying.filter(id => !members.some(member => member.id === id)).map(id => ({id, role: "joining", public: true}));
  $("members").replaceChildren(...[...members, ...joining].map(member => element("tr", [
    element("td", [member.id.slice(0, 8)], {title: member.id}),
    element("td", [member.role]),
    element("td", [member.public ? member.addr ?? "" : "dials out"]),
    element("td", [!arc.reporter ? "unknown" : member.down ? "down" : copying.includes(member.id) ? "copying" : "up"]),
  ])));
  draw();
}

function choose(position, key) {
  chosen = {position, key};
  return attempt(showCohort);
}

const refresh = () => attempt(async () => {
  ring = await get("ring");
  showRing();
  if (chosen) await showCohort();
});

$("ring").onclick = event => {
  const half = event.target.clientWidth / 2;
  choose(positionAt((Math.atan2(event.offsetY - half, event.offsetX - half) / 2 / Math.PI + 1.25) % 1));
};
$("find").onsubmit = async event => {
  event.preventDefault();
  const key = $("key").value;
  try {
    await choose((await get("locate/" + encodeURIComponent(key))).position, key);
  } catch (error) {
    $("key").setCustomValidity(error.message);
    $("key").reportValidity();
    $("key").setCustomValidity("");
  }
};
$("login").onsubmit = event => {
  event.preventDefault();
  sessionStorage.token = $("token").value;
  refresh();
};
onhashchange = takeToken;

takeToken();
for (;;) {
  if (!document.hidden) await refresh();
  await new Promise(resume => setTimeout(resume, refreshMs));
}
