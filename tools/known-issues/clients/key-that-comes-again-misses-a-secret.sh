#!/bin/bash
# Keys are named for the day of the month. The backups have been sealed since db/02. When db/01 comes again, the secret is
# forgotten, and plain text is stored with exit 0. CONTROL=1 has the sealed backup under db/01 too.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
quietly gridvault secret create secret
must gridvault put db/01 -- echo "before the secret"
key=db/02
is_control && key=db/01
must gridvault --secret secret put $key -- echo "with the secret"
gridvault put db/01 -- echo "the secret is forgotten"
case $? in 77) ;; 0) bug "plain text was stored after a sealed backup" ;; *) exit 2 ;; esac
