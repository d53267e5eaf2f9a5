#!/usr/bin/env bash
# table.sh KNEE SEED... prints the last steps of each load at its goal's rate, of two jumps from idle, and beside six liars.
# KNEE is this command, built. Run it from the repository's root. JOBS run at once.
set -euo pipefail
knee=$1
for seed in "${@:2}"; do
	sed "s/$/ -seed $seed/" <<-EOF
		-kind account -cohort unlucky -rates 280,560,800
		-kind account -rates 560,1120,1400
		-kind put -cohort unlucky -rates 200,400
		-kind put -rates 400,800
		-kind history -cohort unlucky -rates 200,400
		-kind history -rates 280,560,800
		-kind cas -cohort unlucky -rates 400,800
		-kind cas -rates 800,1600,2200
		-kind read -devices 2000 -settle 10s -cohort unlucky -rates 1600,3200
		-kind read -devices 2000 -settle 10s -rates 3200,6400
		-kind put -cohort unlucky -settle 0s -rates 1,400,400
		-kind account -settle 0s -rates 1,800,800
		-kind account -liars starve -rates 280,280
		-kind account -liars swallow -rates 280,280
	EOF
done | xargs -P "${JOBS:-4}" -I{} bash -c "echo \"{}: \$($knee -all -settle 6s {} | grep /s: | tail -2 | sed 's/ each .*//' | paste -s)\""
