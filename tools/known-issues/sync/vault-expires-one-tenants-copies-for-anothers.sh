#!/bin/bash
# One domain holds the copies of two, which each have a key db. Retention takes those for one series, and deletes acme's only
# copy. No sync copies it again, and each exits 0. CONTROL=1 gives the keys different names.
. "$(dirname "$0")/lib.sh"
up first; up second
must at second token create vault --role copy --domain vault --out vault.toml
for tenant in acme beta; do
    must at first token create $tenant --role append --domain $tenant --out $tenant.toml
    echo $tenant | must as $tenant put "db$(is_control && echo /$tenant)"
    must at second domain set vault --copies-from $tenant.toml
done
must at first sync --to vault.toml
must at second expire --domain vault --keep-last 1 --now db
must at first sync --to vault.toml
(($(at second ls --versions | wc -l) == 2)) || bug "acme's only backup has no copy, and sync exits 0"
