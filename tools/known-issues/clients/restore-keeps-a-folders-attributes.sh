#!/bin/bash
# A folder gets an extended attribute after its backup. A restore over it exits 0, and leaves that attribute. CONTROL=1
# restores to a new place.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
mkdir -p in/folder; echo 1 >in/folder/file
must gridvault backup tree in
must python3 -c "import os; os.setxattr('in/folder', 'user.later', b'1')"
target=in
is_control && target=out
must gridvault restore tree $target
left=$(python3 -c "import os; print(*os.listxattr('$target/folder'))") || exit 2
[[ $left != *user.later* ]] || bug "the restored folder has user.later, which the backup lacks"
