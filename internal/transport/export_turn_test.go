package transport

var InOldClientsTurn = inOldClientsTurn
