#!/bin/bash
# A thief's junk is copied, removed at the first site, and returned by the guide's sync back. Its token is revoked then, on the
# same day. A week later the first site deletes the good version for it. CONTROL=1 revokes before the sync back.
# shellcheck source=lib.sh
. "$(dirname "$(realpath "$0")")/lib.sh"
sync_them() { quietly at first sync --to second/client.toml; }
up first; up second
must at first token create own --role write --domain acme >own.toml
must at first token create thief --role append --domain acme >thief.toml
quietly at first domain set acme --keep-last 1
quietly gridvault --config own.toml put db -- echo good
quietly gridvault --config thief.toml put db -- echo junk
sync_them
quietly at first rm --domain acme db --version 2
is_control && quietly at first token revoke thief
quietly at second sync --domain acme --to first/client.toml
is_control || quietly at first token revoke thief
sync_them; sync_them
down first; ahead_by 8d up first
quietly ahead_by 8d at first clock --confirm
quietly at first gc
at first ls --versions
[[ $(at first get db --version 1) == good ]] || bug "the good version has given way to that of a token revoked on probation"
