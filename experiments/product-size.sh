#!/usr/bin/env bash
# Prints the product's lines of Go at each of two commits, by part. Comments and blank lines count.
# Tests, their support, the lab, examples and generated code do not. See journal/size-of-the-product.md.
#
#	experiments/product-size.sh 4fdf3b8f HEAD
set -euo pipefail

for side in 1 2; do
	git grep -c '' "${!side}" -- '*.go' | cut -d: -f2- | sed "s/^/$side:/"
done | awk -F: '
	$2 ~ /_(test|gen)\.go$|test\/|^(internal\/lab|cmd\/ringlab|ringstress|versus|experiments|examples)\// { next }
	{
		part = $2
		if (!sub(/\/[^\/]*$/, "", part)) part = "the root package"
		kind = "the rest"
		if ($2 ~ /^internal\/legacy\//) kind = "frozen rules"
		else if ($2 ~ /(^|\/)local[\/.]/) kind = "local copies"
		else if ($2 ~ /(^|\/)(members?[\/._]|officers\.)|^cmd\/ringcohort\/accounts\./) kind = "members"
		else count("  " part)
		count(kind)
		count("all")
	}
	function count(name) { lines[name, $1] += $3; names[name] }
	END { for (name in names) printf "%7d %7d %+7d  %s\n", lines[name, 1], lines[name, 2], lines[name, 2] - lines[name, 1], name }
' | sort -k3,3gr
