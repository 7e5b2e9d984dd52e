#!/bin/bash
# 0.2.0 seals a small dump under a dated key. After the upgrade the next night's secret is forgotten, and plain text is stored
# with exit 0. CONTROL=1 seals the first night after the upgrade.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
first_night() { must gridvault --secret secret put db/2026-03-01 -- echo "with the secret"; }
of_old up first
of_old quietly gridvault secret create secret
is_control || of_old first_night
upgrade first
is_control && first_night
gridvault put db/2026-03-02 -- echo "the secret is forgotten"
case $? in 77) ;; 0) bug "plain text was stored after a sealed backup" ;; *) exit 2 ;; esac
