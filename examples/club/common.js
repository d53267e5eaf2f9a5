// What the owner's page and the members' share.

/** The club is a time bank: nobody mints, and each member may owe so many hours. */
export const [currency, creditLimit] = ["hours", 20];

/** Only its member writes this group, which queues her payments. */
export const purseOf = (address) => `purse/${address}`;

export const $ = (id) => document.getElementById(id);

/** Makes an element. Children that are strings stay text, since others wrote them. */
export function tag(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

export const row = (title, detail, ...actions) => tag("li", {}, tag("div", {}, tag("span", {}, title), tag("small", {}, detail)), ...actions);

export const button = (text, act) => tag("button", { className: "quiet", onclick: telling(act) }, text);

/** Shows the user an action's failure. */
export function telling(act) {
  return async (event) => {
    try {
      await act(event);
      $("trouble").hidden = true;
    } catch (error) {
      Object.assign($("trouble"), { textContent: error.message, hidden: false });
    }
  };
}

/** Any member can write any bytes, so a value that is not a JSON object counts as an empty one. */
export function parsed({ value }) {
  try {
    return { ...JSON.parse(value) };
  } catch {
    return {};
  }
}

export async function everyKey(copy) {
  const keys = [];
  for (let page; !page || page.next; keys.push(...page.keys)) page = await copy.find({ after: page?.next, limit: 1000 });
  return keys;
}
