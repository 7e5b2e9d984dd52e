#!/bin/bash
# Root rebuilds the registry in an empty folder that anybody may write. It must refuse, or leave what the coordinator's
# user can read.
. "$(dirname "$0")/../client/lib.sh"
need setpriv
must kill "$(gv local ls --dir grid --json | jq '.[] | select(.role == "coordinator").pid')"
node=$(sed -n 's/^peer.listen = "\(.*\)"/\1/p' grid/config/node-01.toml)
rebuild() { gv coordinator rebuild grid/config/coordinator-1.toml --folder "$1" --node "$node"; }
must rebuild private
must mkdir -m 777 registry
rebuild registry || verdict 0 "rebuild refused"
setpriv --reuid 500 --regid 500 --clear-groups test -r registry/map.register && verdict 0 "the registry can be read"
verdict 1 "rebuild exited 0, and only root can read the registry"
