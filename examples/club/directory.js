// The search runs on the phone, so it needs no signal, and no peer learns what was sought.
import { $, button, parsed, row, telling } from "./common.js";

const pageSize = 30;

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
  }

  $("search").oninput = telling(() => ((pages = 1), update()));
  $("more").onclick = telling(() => (pages++, update()));
  return { update };
}
