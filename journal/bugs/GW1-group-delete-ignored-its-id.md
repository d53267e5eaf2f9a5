# GW1: a group's `DELETE` ignored its `Idempotency-Key`

**Fixed.** A tester of the gateways deleted a group with an id, wrote two keys, and sent the same request again. Both keys were gone.

`deleteGroup` refused conditions, but took the id and dropped it. The call is many transactions, and no arc could remember it whole, so it now refuses the header with 400, as the command and the calls on members do.
The other routes that write either honour the header or refuse it.

`TestAGroupsDeleteRefusesARequestID` shows it. The cost is that an app which sent the header must leave it out.
