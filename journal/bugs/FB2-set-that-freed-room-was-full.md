# FB2: a Redis `SET` that freed room was told `FULL`

**Fixed.** A tester of the fix for [GW6](GW6-set-erased-a-collection.md) used up an app's room for remembered requests, and set one byte over a list of 300 kB.

The bare put failed for the key's kind. The arc had no room to remember that, and said `full`. A `SET` that is told so now tries a draft, which costs two more trips when the app really is full.

`TestASetThatFreesRoomIsServedInAFullApp` shows it.
