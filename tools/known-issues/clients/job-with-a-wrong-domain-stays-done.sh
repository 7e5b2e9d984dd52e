#!/bin/bash
# An administrator's job has run well, and then gets a wrong --domain. It fails, but `overdue --problems` exits 0. CONTROL=1
# has its command fail instead.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
quietly gridvault token create tenant --role append --domain acme
quietly gridvault token create operator --role admin --out operator.toml
run_job() {
    echo "run = ['put', 'db', '--domain', '$1', '--', '$2']" >db.toml
    gridvault --config operator.toml job db.toml
}
must run_job acme date
if is_control; then run_job acme false; else run_job acne date; fi && exit 2
sleep 3
gridvault overdue --problems && bug "the job has failed, and overdue sees no problem"
exit 0
