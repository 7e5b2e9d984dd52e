#!/bin/bash
# A watch token tries to delete a backup. That is refused, and leaves no entry in the audit log. CONTROL=1 has a read token.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
role=watch
is_control && role="read"
quietly gridvault token create stolen --role $role --out stolen.toml
gridvault --config stolen.toml rm payroll
(($? == 77)) || exit 2
for _ in {1..15}; do
    gridvault log | grep -q "failed to delete payroll" && exit 0
    sleep 1
done
bug "the refused deletion is not in the audit log"
