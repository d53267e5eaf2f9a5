// The balance is the ring's, and needs a signal. A payment does not: it is queued, and is made once.
import { $, currency, everyKey, parsed, purseOf, row, tag, telling } from "./common.js";

const hours = (amount) => `${amount} ${[1, -1].includes(Number(amount)) ? "hour" : "hours"}`;

export function showAccount(db, self, purse, directory) {
  async function nameOf(address) {
    const { keys } = await directory.find({ where: [{ field: "address", equals: address }], limit: 1 });
    return keys[0] ? parsed(keys[0]).name : "a former member";
  }

  async function paymentRow({ from, to, amount, note, time }) {
    const title = from === self ? `To ${await nameOf(to)}` : `From ${await nameOf(from)}`;
    return row(title, [time.toLocaleDateString([], { dateStyle: "medium" }), note].filter(Boolean).join(" · "), tag("strong", {}, `${from === self ? "−" : "+"}${amount}`));
  }

  let [monthsBack, latest] = [0, 0];
  async function showStatement() {
    const [mine, now] = [++latest, new Date()];
    const [from, to] = [0, 1].map((next) => new Date(now.getFullYear(), now.getMonth() - monthsBack + next));
    const statement = await db.statement(currency, { from, to }).catch(() => undefined);
    const rows = await Promise.all(statement?.entries.reverse().map(paymentRow) ?? []);
    if (mine !== latest) return;
    $("month").textContent = from.toLocaleDateString([], { month: "long", year: "numeric" });
    $("later").disabled = monthsBack === 0;
    $("ends").textContent = statement ? `From ${statement.opening} to ${hours(statement.closing)}${statement.trimmed ? ". Some payments are no longer kept" : ""}` : "A statement needs a signal.";
    [$("statement").hidden, $("payments").hidden] = [false, !statement];
    $("payments").replaceChildren(...rows);
  }
  $("earlier").onclick = () => (monthsBack++, showStatement());
  $("later").onclick = () => (monthsBack--, showStatement());

  // The watch waits out a lack of signal, and ends only with the pass or the account.
  async function followAccount() {
    for await (const { balance, creditLimit } of db.watchAccount(currency)) {
      $("balance").textContent = hours(balance);
      $("credit").textContent = `You may owe up to ${creditLimit}.`;
      await showStatement();
    }
  }
  followAccount().catch(() => ([$("balance").textContent, $("credit").textContent] = ["Unknown", "The balance needs a pass, and an account."]));

  async function update() {
    const unsent = (await everyKey(purse)).filter((entry) => entry.pending).map(parsed);
    $("unsent").replaceChildren(...unsent.map(({ name, amount }) => row(`To ${name}`, "not sent yet", tag("strong", {}, `−${amount}`))));
  }

  function offerToPay({ name, address }) {
    const form = $("paying").querySelector("form");
    form.reset();
    form.querySelector("h2").textContent = `Pay ${name}`;
    form.onsubmit = telling(async ({ submitter }) => {
      if (submitter.value !== "pay") return;
      const [amount, note] = [Number(form.amount.value), form.note.value];
      // The key is only there to show the payment while it waits.
      const shown = { op: "put", key: `{${purseOf(self)}}${crypto.randomUUID()}`, value: JSON.stringify({ name, amount }), ttlMs: 60_000 };
      await purse.queue({ ops: [{ op: "pay", to: address, amount, currency, note }, shown] });
      location.hash = "account";
    });
    $("paying").showModal();
  }

  return { update, offerToPay, name: ({ ops: [pay, shown] }) => `Paying ${parsed(shown).name} ${hours(pay.amount)}` };
}
