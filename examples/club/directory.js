// The search runs on the phone, so it needs no signal, and no peer learns what was sought.
import { $, button, parsed, row, telling } from "./common.js";

const pageSize = 30;

/** Shows the names of the last visit while the client starts. Their buttons come with it. */
export function previewDirectory(kept) {
  $("people").replaceChildren(...(kept?.keys ?? []).map(parsed).map(({ name, offers }) => row(name, offers)));
}

export function showDirectory(directory, self, offerToPay) {
  let [pages, latest] = [1, 0];

  function personRow(entry) {
    const person = parsed(entry);
    return row(person.name, person.offers, person.address === self ? "You" : button("Pay", () => offerToPay(person)));
  }

  async function update() {
    const [mine, keys] = [++latest, []];
    const where = $("search").value.split(/\s+/).filter(Boolean).slice(0, 8).map((contains) => ({ fields: ["name", "offers"], contains }));
    let page;
    for (let i = 0; i < pages && (!page || page.next); i++, keys.push(...page.keys)) page = await directory.find({ where, after: page?.next, limit: pageSize });
    if (mine !== latest) return;
    $("people").replaceChildren(...keys.map(personRow));
    $("more").hidden = !page.next;
    if (where.length === 0 && pages === 1) directory.keep(page).catch(() => undefined);
  }

  $("search").oninput = telling(() => ((pages = 1), update()));
  $("more").onclick = telling(() => (pages++, update()));
  return { update };
}
