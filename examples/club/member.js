// A member's page. All that it shows but the balance comes from local copies, and all that it writes goes through their queues.
import { showAccount } from "./account.js";
import { $, button, purseOf, row, telling } from "./common.js";
import { previewDirectory, showDirectory } from "./directory.js";
import { previewList, showList } from "./list.js";
import { join, keptPage, open } from "./ringcohort/browser.js";

const views = ["list", "directory", "account"];

function showView() {
  const chosen = views.find((view) => location.hash === `#${view}`) ?? views[0];
  for (const view of views) $(view).hidden = view !== chosen;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#${chosen}` ? "page" : null;
}

async function passOfMember() {
  const invited = location.hash.length > 100;
  if (invited && (!localStorage.pass || confirm("Use this invitation in place of the pass that this browser has?"))) {
    $("status").textContent = "Joining…";
    localStorage.pass = await join(location.hash); // it cannot be had again
    void navigator.storage.persist();
  }
  if (invited) history.replaceState(null, "", location.pathname);
  return localStorage.pass;
}

function describe(statuses) {
  const waiting = statuses.reduce((sum, status) => sum + status.waiting, 0);
  const problem = statuses.find((status) => status.problem)?.problem;
  const oldest = Math.min(...statuses.map((status) => status.asOf ?? 0));
  const style = new Date(oldest).toDateString() === new Date().toDateString() ? { timeStyle: "short" } : { dateStyle: "medium" };
  const age = oldest ? `As of ${new Date(oldest).toLocaleString([], style)}` : "Not fetched yet";
  const queue = waiting === 1 ? "1 change waits" : waiting && `${waiting} changes wait`;
  return [problem && (problem.code === "denied" ? "Your pass has ended" : "No signal"), queue, age].filter(Boolean).join(" · ");
}

/** The page never guesses: the member says what becomes of each write that was not applied. */
function clashRow(copy, view, { id, txn, problem }) {
  const why = problem.detail.replace(`${problem.code}: `, "");
  const dismiss = () => copy.dismiss(id);
  const insist = async () => (await copy.queue({ ops: txn.ops }), dismiss());
  if (problem.code === "outcome_unknown") return row(`${view.name(txn)} may not have been saved.`, why, button("OK", dismiss));
  if (problem.code !== "check_failed" || txn.ops[0].op === "pay") return row(`${view.name(txn)} was refused.`, why, button("OK", dismiss));
  return row(`${view.name(txn)} was changed by someone else first.`, "", button("Keep theirs", dismiss), button("Use mine", insist));
}

/** Has sw.js serve the page's files when there is no signal. They are replaced all together, so they stay of one version. */
async function keepOffline() {
  const policy = globalThis.trustedTypes?.createPolicy("worker", { createScriptURL: () => "sw.js" });
  await navigator.serviceWorker.register(policy?.createScriptURL("") ?? "sw.js");
  const files = new Set(["./", ...performance.getEntriesByType("resource").map(({ name }) => name).filter((name) => /\.(js|css|wasm)$/.test(name))]);
  await (await caches.open("club")).addAll([...files].map((file) => new Request(file, { cache: "no-cache", headers: { "Club-Refresh": "1" } })));
}

/** Starting the client holds the page up for a moment, so what was kept is painted first. */
async function preview(pass) {
  const [list, directory] = await Promise.all(["list", "directory"].map((group) => keptPage(pass, group)));
  if (!list || !directory) return;
  previewList(list);
  previewDirectory(directory);
  document.querySelector("main").inert = true;
  showView();
}

async function start() {
  const pass = await passOfMember();
  if (!pass) return void ([$("status").hidden, $("welcome").hidden] = [true, false]);
  await preview(pass);
  const db = await open(pass);
  const address = await db.address();
  const copies = await Promise.all(["list", "directory", purseOf(address)].map((group) => db.local(group)));
  const [list, directory, purse] = copies;
  const account = showAccount(db, address, purse, directory);
  const shown = [showList(list), showDirectory(directory, address, account.offerToPay), account];
  document.querySelector("nav").hidden = document.querySelector("main").inert = false;
  showView();

  const sync = () => document.hidden || copies.forEach((copy) => copy.sync().catch(() => undefined)); // the status tells of a failure
  addEventListener("hashchange", () => (location.hash.length > 100 ? location.reload() : showView()));
  addEventListener("online", sync);
  document.addEventListener("visibilitychange", sync);
  setTimeout(() => keepOffline().catch(() => undefined), 1000); // with no signal, the files that are kept stay

  const statuses = [];
  await Promise.all(copies.map(async (copy, i) => {
    for await (statuses[i] of copy.watch()) {
      await shown[i].update();
      $("status").textContent = describe(statuses.filter(Boolean));
      $("clashes").replaceChildren(...statuses.flatMap(({ clashes }, j) => clashes.map((clash) => clashRow(copies[j], shown[j], clash))));
    }
  }));
}

void telling(start)();
