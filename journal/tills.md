# Tills

## The problem

A member could not pay and book in one step. With `post` that was `invalid`, since the payee and the group were two places where it might not lock, and only one can vote last. With `write` it could book without paying, and delete others' bookings.

## Options

| Option | Verdict |
|---|---|
| Let two arcs vote last | One of them would need an intent, which any member could then keep on a popular slot |
| Move the payee's account to the group's position | The first design. An account's id would no longer follow from its address and currency, which payments, exports, restores and reports all rest on |
| **Put the keys in the account's group** | Built. A till is an account like any other, so none of those changed. The price is a long name for the group |
| The price in each buyer's grant | A new price would be a write for each member |
| The price as a new kind of record | Imports would need a case for it |
| **The price as the counter with the group's own name** | Built. Voters can find it, and all else takes it for a key |

A purchase takes the round trips of a payment. The till's arc counts what is new at the moment that it applies it, so a key that has expired is paid for again. The payment must be exact, so a buyer never pays an old, higher price.
Buyers get the group's secrets, from which the key for notes follows. So a till is always a member of its own, and voters now show an account's money and history only to its holder.

## Checks

`models/till.pml` refutes five weaker rules. In `TestFiftyMembersRaceForSlotsAndTwelveEggsWhilePeersAreKilled`, 300 orders meet six power cuts, of the till's coordinator or of every peer.

The first count went by ops, and would have missed a put that another op followed. The searching liar's game `club` found the second count's fault at once: it charged for a buyer's list of passes, so no buyer could make a spare.

## Left

- There is one price for a till, and no refund but the owner's or keeper's own payment.
- A week of hours still passes 128 keys.
- Slots are keys, so overlap means the same name. Voters cannot compare times that are sealed.
