// Package planted has only tests, which show that other tests can fail. They edit the real code
// with the compiler's -overlay, so the product has no switch for any of it.
//
// A removal takes out one safety rule, and the rule's own test must then fail. A bug goes into the
// whole stack, and a simulated scenario must break a promise with it and keep them all without it.
package planted
