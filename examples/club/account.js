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

  let latest = 0;
  async function fetchAccount() {
    const mine = ++latest;
    const got = await Promise.all([db.balance(currency), db.history(currency, { last: 50 })]).catch(() => undefined);
    const rows = await Promise.all(got?.[1].entries.reverse().map(paymentRow) ?? []);
    if (mine !== latest) return;
    $("balance").textContent = got ? hours(got[0].balance) : "Unknown";
    $("credit").textContent = got ? `You may owe up to ${got[0].creditLimit}.` : "The balance needs a signal, and a pass.";
    $("payments").hidden = !got;
    $("payments").replaceChildren(...rows);
  }

  async function update() {
    const unsent = (await everyKey(purse)).filter((entry) => entry.pending).map(parsed);
    $("unsent").replaceChildren(...unsent.map(({ name, amount }) => row(`To ${name}`, "not sent yet", tag("strong", {}, `−${amount}`))));
    if (location.hash === "#account") void fetchAccount();
  }
  addEventListener("hashchange", telling(update));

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
