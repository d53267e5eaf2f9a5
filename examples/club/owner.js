// The owner is needed only to change members.
import { $, button, creditLimit, currency, purseOf, row, telling } from "./common.js";
import { open } from "./ringcohort/browser.js";

const entryOf = (name, address) => `{directory}${name.toLowerCase()} ${address}`;

/** Each step can be run again, so after a failure the owner gives the member a new link. */
async function admit(db, name, { invitation, address }, offers) {
  await db.grant(name, "list", "write");
  await db.grant(name, "directory", "read"); // only the owner writes it, so its addresses can be believed
  await db.grant(name, purseOf(address), "write");
  await db.openAccount(name, currency, { creditLimit });
  const checks = [{ key: entryOf(name, address), exists: false }];
  await db.transact({ checks, ops: [{ op: "put", key: entryOf(name, address), value: JSON.stringify({ name, address, offers }) }] }).catch((error) => {
    if (error.code !== "check_failed") throw error;
  });
  $("invited").firstChild.href = `./${invitation.slice(invitation.indexOf("#"))}`;
  $("invited").hidden = false;
}

async function showMembers(db) {
  const changing = (change) => () => (($("invited").hidden = true), change().finally(() => showMembers(db)));
  const rows = (await db.members()).filter((member) => !member.removed).map(({ name, address }) =>
    row(name, address,
      button("New link", changing(async () => confirm(`Shut ${name}'s present phone out?`) && admit(db, name, await db.resetMember(name), ""))),
      button("Remove", changing(async () => confirm(`Remove ${name}?`) && (await db.delete(entryOf(name, address)), db.removeMember(name))))));
  $("people").replaceChildren(...rows);
  $("invite").onsubmit = telling(async (event) => {
    event.preventDefault();
    const { name, offers } = Object.fromEntries(new FormData(event.target));
    event.target.reset();
    await changing(async () => admit(db, name, await db.invite(name), offers))();
  });
}

$("file").onchange = telling(async ({ target }) => {
  const file = target.files[0];
  target.value = "";
  await showMembers(await open(await file.text()));
  [$("ask").hidden, $("members").hidden] = [true, false];
});
