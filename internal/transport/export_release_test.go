package transport

var OtherRelease = otherRelease
