# Whole addresses, in place of a search by prefix

`tidewater log` cut addresses to 12 characters, and the console could not find those. Searching by prefix would need an index on every validator, and a prefix has no checksum. So the
command now prints ids and addresses whole, and the console says so when it is given a part of an address.
