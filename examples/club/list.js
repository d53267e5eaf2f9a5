// Each item is a key, so members who change different items never clash.
import { $, button, everyKey, parsed, tag, telling } from "./common.js";

/** Shows the items of the last visit while the client starts. They cannot be changed until it has. */
export function previewList(kept) {
  const itemRow = ({ text, done }) => tag("li", {}, tag("label", {}, tag("input", { type: "checkbox", checked: done === true, disabled: true }), tag("span", {}, String(text ?? ""))));
  $("items").replaceChildren(...(kept?.keys ?? []).map(parsed).map(itemRow));
}

export function showList(list) {
  $("add").onsubmit = telling(async (event) => {
    event.preventDefault();
    const { text } = Object.fromEntries(new FormData(event.target));
    await list.put(`{list}${new Date().toISOString()} ${crypto.randomUUID()}`, JSON.stringify({ text, done: false }));
    event.target.reset();
  });

  const texts = new Map();
  function itemRow(entry) {
    const { text = "", done } = parsed(entry);
    const seen = { ifVersion: entry.version };
    const tick = tag("input", { type: "checkbox", checked: done === true });
    tick.onchange = telling(() => list.put(entry.key, JSON.stringify({ text, done: tick.checked }), seen));
    texts.set(entry.key, text);
    const label = tag("label", {}, tick, tag("span", {}, String(text)), entry.pending ? tag("small", {}, "not sent yet") : "");
    return tag("li", {}, label, button("Remove", () => list.delete(entry.key, seen)));
  }

  return {
    async update() {
      const keys = await everyKey(list);
      $("items").replaceChildren(...keys.map(itemRow));
      list.keep({ keys: keys.slice(0, 50) }).catch(() => undefined);
    },
    name: ({ ops: [op] }) => `“${parsed(op).text ?? texts.get(op.key) ?? "An item"}”`,
  };
}
