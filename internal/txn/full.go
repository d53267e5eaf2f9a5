package txn

import "strings"

// FullOfRequests reports whether the text of a `full` error says that room will come by waiting.
func FullOfRequests(message string) bool {
	return strings.Contains(message, overdraftUsed.detail)
}

// FullOfRequestsDetail is such a text.
func FullOfRequestsDetail() string { return overdraftUsed.detail }

// StillBorrowing is the text of an `unavailable` error for a write whose arc was being lent room.
const StillBorrowing = "the app's quota was still being moved to the key's arc; try again"
