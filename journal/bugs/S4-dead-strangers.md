# S4: dead strangers hid live ones

**How it showed.** After 160 visitors had come and gone, a ring of 22 invited no newcomer. It stopped with 12 voters running and 10 willing peers idle.

**Cause.** A voter considered at most 94 strangers, and counted those that it had already found silent. The overlay remembers 160 lost peers for a week.

**Fix.** Strangers that are passed over do not count. Those that the overlay calls down are asked all at once when one of them is due a place, and are the first to be
left out of a message of doubts that would be too long.

**Test.** `simring/visitors_test.go`.

**Cost.** A few more questions to dead peers when a place is free.
