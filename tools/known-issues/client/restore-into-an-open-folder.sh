#!/bin/bash
# Only its top folder keeps a home private. Another user must not be able to read what is restored.
. "$(dirname "$0")/lib.sh"
need setpriv
mkdir -m 700 alice; echo secret >alice/diary
must gv backup alice alice
mkdir existing
gv restore alice existing; code=$?
setpriv --reuid 1234 --regid 1234 --clear-groups cat existing/diary >/dev/null 2>&1
verdict $((!$?)) "restore exited $code, and the top folder has mode $(stat -c %a existing), where the original has 700"
