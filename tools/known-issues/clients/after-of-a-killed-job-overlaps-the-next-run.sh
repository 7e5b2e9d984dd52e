#!/bin/bash
# A job gets SIGKILL while its `after` runs, and is started again. The new run does not wait for that `after`, which could
# now start the service that `before` has stopped, or remove its snapshot. CONTROL=1 sends SIGTERM.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
cat >shop.toml <<'END'
before = "if [[ -e tidying ]]; then touch overlapped; fi"
run = ["put", "shop", "--", "echo", "dump"]
after = "if mkdir once; then touch tidying; until [[ -e go-on ]]; do sleep 0.1; done; rm tidying; fi"
END
"$GRIDVAULT_BIN" job shop.toml &
eventually test -e tidying
if is_control; then kill -TERM $!; else kill -KILL $!; wait $!; fi
timeout 20 "$GRIDVAULT_BIN" job shop.toml
touch go-on
[[ ! -e overlapped ]] || bug "the next run began while the last one's \`after\` was running"
