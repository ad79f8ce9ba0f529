#!/bin/bash
# Times `nsfr fleet upgrade` on a backbone of 20 routers in the lab, under probes and a burst.
# Usage: rolling-upgrade.sh DIRECTORY [PREFIX_COUNT [FLAGS OF FLEET UPGRADE...]]
# The routers share this machine, and each one that upgrades is busy for a few seconds. --batch limits their number.
set -euo pipefail
nsfr=$(realpath "$(command -v "${NSFR:-nsfr}")")
mkdir "$1"
cd "$1"
"$nsfr" lab generate --backbone --routers 20 --prefixes "${2:-100000}" --policy carrier > topology.yaml
"$nsfr" lab up topology.yaml --directory lab --flows 60
trap '"$nsfr" lab down --directory lab' EXIT

"$nsfr" token create operations --role admin --token-file admin.token > access.yaml
printf 'token_file: admin.token\nrouters:\n' > routers.yaml
port=17000
for router in lab/routers/*; do
	port=$((port + 1))
	sed "1a\\  listen: 127.0.0.1:$port" access.yaml > change.yaml
	"$nsfr" config commit --merge change.yaml --config "$router/router.yaml" > /dev/null
	echo "  - {name: ${router##*/}, host: '127.0.0.1:$port', ca_file: $router/state/certificate.pem}" >> routers.yaml
done

(cat "$nsfr"; echo another digest) > next
"$nsfr" lab fault burst "${router##*/}" 2000 --directory lab
time "$nsfr" fleet upgrade next --inventory routers.yaml "${@:3}"
trap - EXIT
"$nsfr" lab down --directory lab
"$nsfr" lab check lab
