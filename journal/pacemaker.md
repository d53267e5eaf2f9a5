# Choosing and replacing a coordinator

A coordinator sends nearly everything, and a quarter of the peers that can coordinate have a 10 Mbit/s uplink. Eight mechanisms judged
coordinators, and none looked at the uplink. One that lost power was replaced only after a client had given up on it.
