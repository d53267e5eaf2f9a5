package wire

// ownSlack is how much more than twice its size a kept record may hold on to.
const ownSlack = 1 << 10

// Own gives a record that is to be kept for longer than the message that it came in. A decoded record
// keeps all of that in memory, so one that is only a small part of it is copied.
func Own[T any, P interface {
	*T
	Record
}](part P, messageBytes int) P {
	if messageBytes <= ownSlack || messageBytes <= 2*part.Msgsize()+ownSlack {
		return part
	}
	if own := P(new(T)); Parse(Bytes(part), own) == nil {
		return own
	}
	return part // it was never decoded, then
}
