# Taking an attempt back

Figures follow.
