#!/bin/bash
# `put` says that retention deletes no older version for its cut pipe. But `expire` still runs from an earlier release, and does.
# CONTROL=1 expires with this release.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
must at first put db -- echo whole
echo cut | at first put db || exit 2
if is_control; then must at first expire db --keep-last 1; else must of_old at first expire db --keep-last 1; fi
at first get db --version 1 || bug "the whole dump is gone"
